# 73: old slow marks stopped all snapshots for 10 minutes

Found by an independent model that tested overload. The three nodes of a replica set were congested in turn. The third was marked slow but kept
all leaderships, because the other two were still marked. The first snapshot completed after 597 s.

**Cause.** A mark lasted 10 minutes and was never tested again. Marks were bounded for the cluster, in one coordinator's memory, and not for a shard.

**Fix.** All rules are now in `cluster/slow_marks.go`, and act on the replicated topology. A new mark ends the oldest one of any shard that would have no
replica left to lead. A mark for a delay lasts 10 s, and then until the node answers pings in time. Pings miss causes such as a slow pin, so that minimum
triples when such a node is named again. Marks for failed exports keep their 10 minutes, because only an export tests their cause.
The order and durations are in a new system document, which 0.2.0 stores and does not read.

**Result.** In the same scenario the snapshot completed 4 s after the third node became slow.

**Cost.** A node that is always slow in a way that pings miss aborts three more attempts after 10, 30, 90 and 270 s.

**Tests.** `TestEveryShardKeepsAnUnmarkedReplica`, `TestReplicasThatAreSlowInTurnPreventNoSnapshotAndLeadAgain`.
