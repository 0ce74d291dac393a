# 2730: A dead link between a departing leader and the receiver stalls a move

**Found by** a developer who reproduced the limit of [bug 2682](2682-dead-link-stalled-a-move.md) on real processes.

**Symptom.** `shard move` from a shard's leader waited while only the link between that node and the receiver was dead, although the receiver reached both other voters.
The shard served meanwhile, and the move ended once the link returned.

**Cause.** `listSharedLinks` pairs only the target replicas of each group. If the two nodes share no other group, `Topology.DeadLinks` lacks their link, so `ChooseLeader` does not exclude the leader.

**Open.** Pairing the departing replicas too ends the wait in the test. That change has not run on real processes.

**Test.** cluster/membership `TestKnownIssueMoveWaitsForADepartingLeaderWithADeadLinkToTheReceiver`.
