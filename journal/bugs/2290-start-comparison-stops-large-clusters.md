# 2290: The comparison of restarted shards kept large clusters from serving

**Found by** an independent model that restarted large clusters. No release had it.

**Symptom.** After a SIGKILL of all nodes under a light payment load, with 30 shards a node, writes succeeded after these times. Each is one run.

| Nodes | Cores | Before the comparison | With it |
|---|---|---|---|
| 48 | 4 | 8 s | 61 s |
| 100 | 32 | 3 s | 30 s |
| 400 | 32 | 13 s | over 175 s, with twice the memory and lost quorums |

**Cause.** The first fix of [bug 2008](2008-copies-serve-half-a-transfer.md) (5bf6c4d2) let each new leader compare its commits with the votes of all other shards, so that it needed neither
a coordinator nor all shards. By the code, each comparison sent every node the watermark of every coordinator on every shard, and read all evidence, and each wave of elections repeated it.
No profile was taken. An independent model that tested transactions found two gaps too: a shard that had failed its comparison served once it moved, and a shard that held only the id
was not compared, so that a resent payment was applied twice.

**Fix.** The comparison is deleted. A restarted shard waits for the checksum round that the first coordinator already ran, which covers the ids too and reads no evidence unless its barrier fails.
Each node polls the coordinator for the verdict, which is one comparison of two numbers, and asks the other replicas of its own shards whether they have kept running. The interval of those
calls grows with the number of nodes. `status` counts a waiting shard as unavailable, and the planner does not move it.

**Result.** With 48 nodes on 4 cores of a busy machine, writes succeeded after 7 s and 4 s in two runs, and after 6 s in one run from before the comparison.

**Cost.** A shard with one replica waits for a round at each restart. While a shard is down, bug 2008 is open again, with both gaps above. Its file says when a shard stops waiting.
[Bug 2400](2400-restart-waits-for-a-failing-barrier.md) was a further cost on slow links.

**Rejected.** The comparison as a fallback while a shard is down: one lost shard would bring back the figures above, when the cluster is least able to bear them. A checksum of the
shards that are up: the terms of a missing shard are only in the evidence. Waiting without a timeout: one lost shard would stop all others.

**Tests.** `TestVolumeSnapshotsServeNoHalfTransactionBeforeTheirChecksum`, `TestVerdictNeedsARoundOfThisGenerationAfterTheStart` and `TestShardThatAwaitsItsStartCheckIsUncheckedAndUnavailable`.
No test restarts a large cluster.

An independent model saw a restart of all nodes without a repository take 26.5 s, against 21.7 s with 0.3.0, in one run each: see [bug 2401](2401-restart-without-repository.md).

**On 400 processes** with 12,000 shards and 32 cores, writes succeeded 12 s after the restart in two runs, against 10 and 13 s before the comparison, and not within 175 s with it.
In both runs, nodes logged that shards served before the checksum, because no round had started within 5 s. So at that size the fixed timeout did not close bug 2008, and a rule has replaced it.
