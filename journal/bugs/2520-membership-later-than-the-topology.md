# 2520: After a start from copies that span one move, a shard has two working replicas and counts as healthy

**Open.** It is a remaining case of bugs [2450](2450-copies-around-moves-erase-replicas.md) and 2451. Release 0.3.0 has it too.

**Found by** an independent model that tested the fixes of copies and the feed.

**Symptom.** The system voters of six nodes were copied, one replica of a shard moved from node 2 to node 1, and its replica on node 6, no system voter, was copied last.
After `node fork` or `node accept-disk`, `shard list` showed nodes 2, 4 and 6 without a lag, and `status --check` passed. Only `/readyz` of node 2 failed.
After a crash of node 4 alone, the shard answered `TRYAGAIN`. No wrong answer or lost write was seen.

**Cause.** The latest copy is elected, with the Raft membership {1, 4, 6}. The earlier topology lists {2, 4, 6}, so node 1 creates no replica, and that of node 2 is no member.
`hasUsableTarget` ignores a target that is older than the membership, and `highestID` bars the return of node 2's replica.
`Observations.ListVoters` takes the listed replicas for the voters unless the shard is moving.

**Designs that were rejected,** from reading; none was built.

- Let the leader follow an older target. A leader whose topology merely lags would then undo a move, and a removed replica, which may have lost its votes, would return.
- Let the coordinator replace a listed replica that is no voter by an ordinary move. The topology's version and `LastSerial` are both behind the membership, so the leader can ignore that target too.
  The move can also give an empty replica the id of the lost voter.

A fix needs the leader to report its membership's target version and highest id, and the coordinator to issue a target above both. Those are new peer fields, gated on the cluster version.

**Workaround.** Run `shard move` from the node that is not ready to a node that has not had the shard. After one move between the copies, the shard then survived the crash (2 of 2 runs).
It was not tried after several moves.

**Test.** membership `TestKnownIssueOneCrashStopsAShardWhoseCopiesSpanAMove`. Without the move, the shard survives the crash.
