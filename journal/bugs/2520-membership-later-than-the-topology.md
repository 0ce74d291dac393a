# 2520: After a start from copies that span a move, a shard had two working replicas and counted as healthy

It was a remaining case of bugs [2450](2450-copies-around-moves-erase-replicas.md) and 2451. Release 0.3.0 has it too.

**Found by** an independent model that tested the fixes of copies and the feed.

**Symptom.** The system voters of six nodes were copied, one replica of a shard moved from node 2 to node 1, and its replica on node 6, no system voter, was copied last.
After `node fork` or `node accept-disk`, `shard list` showed nodes 2, 4 and 6 without a lag, and `status --check` passed. Only `/readyz` of node 2 failed.
After a crash of node 4 alone, the shard answered `TRYAGAIN`. No wrong answer or lost write was seen.

**Cause.** The latest copy is elected, with the Raft membership {1, 4, 6}. The earlier topology lists {2, 4, 6}, so node 1 creates no replica, and `highestID` bars the return of node 2's.
`Observations.ListVoters` took the listed replicas for the voters unless the shard was moving.

**Fix.**

1. The status takes the voters from the leader's report. A group whose voters differ from its list is under-replicated. This needs no new peer field.
2. The leader reports the listed replicas that it can never add, with the highest serial number and target version that it has used (`health.LaterMembership`).
   The coordinator gives each such replica a higher id on the same node, in a target of at least that version (`supersedeLaterMembership`).
3. The first topology after a start from copies skips 4,096 serial numbers of each group, as a recovery does. An ordinary move could otherwise give an empty replica the id of a later copy's voter.

**Why it is safe.** The report describes a committed membership, whose version and highest id only rise, and to which a removed id never returns. So it stays true however stale it is.
The coordinator compares it with its own topology, which no membership of the same history exceeds. No listed member leaves the target.
The replaced replica is no member, and is erased like any unlisted one, after a leader has confirmed its quorum.
The membership of the system group follows the topology in its own log, and cannot be later.

**Designs that were rejected,** from reading; none was built.

- Let the leader follow an older target. A leader whose topology merely lags would then undo a move, and a removed replica, which may have lost its votes, would return.
- Adopt the leader's membership as the target. Its receiver may be unknown to the topology, and its earlier disk would get an empty replica with a voter's id.
- Drop the replica, and let the planner add another. With two such replicas in a moving shard, the group would shrink to one voter first.

**Cost.** One state transfer for each such replica. The repair needs cluster version 5; before `upgrade finalize` the shard only shows as under-replicated.
So it does if the membership's version is over 4,096 above the topology's. Only a recovery or an accepted copy makes such a gap, which fences off earlier topologies.

**Tests.** membership `TestShardWhoseCopiesSpanMovesSurvivesOneCrash`; health `TestStatusCountsOnlyListedReplicasThatVote`; system `TestStartFromCopiesSkipsSerialNumbers`;
cluster/membership `TestTargetSupersedesALaterMembership` and `TestLaggingTopologyOrStaleReportUndoesNoMove`.
