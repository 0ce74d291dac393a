# 2730: A dead link between a departing leader and the receiver stalled a move

**Found by** a developer who reproduced the limit of [bug 2682](2682-dead-link-stalled-a-move.md) on real processes.

**Symptom.** `shard move` from a shard's leader waited while only the link between that node and the receiver was dead, although the receiver reached both other voters.
The shard served meanwhile, and the move ended once the link returned.

**Cause.** `listSharedLinks` paired only the target replicas of each group. If the two nodes shared no other group, `Topology.DeadLinks` lacked their link, so `ChooseLeader` did not exclude the leader.

**Fix.** It pairs the departing replicas too. `Topology.DeadLinks` has two readers: `ChooseLeader`, and a new coordinator, which keeps each link until both ends have reported.
On seven real processes with one shard, the two moves that had still waited after 40 s ended in about 6 s.

**Cost.** One more transfer of leadership in such a move.

**Test.** cluster/membership `TestMoveEndsDespiteADeadLinkBetweenADepartingLeaderAndTheReceiver`.
