# 2750: The fence of silent peers stops an original, or keeps a partial clone waiting

**Found by** an independent model that tested the fixes of `node accept-disk`. Both cases are open. They are costs of the fix of [2672](2672-returning-peers-served-given-up-data.md); release 0.3.0 and commit 83ff90e6 have neither. No write was lost.

**Symptom.**

1. Unforked copies of 3 of 5 nodes were accepted while the original was stopped. The original, which had added no node, restarted without the last author of the fence, and every key got `CLUSTERDOWN` (5 of 5 runs; a full clone of 9 nodes, 1 of 1).
   `status` showed no unavailable shard, and no message named the acceptance or the node. Starting, replacing or removing that node ended it, as did accepting the original's disks.
2. A clone of 3 of 5 nodes, without the coordinator, revoked three acceptances beside its running original (2 of 2 runs). Its log advised stopping "the later nodes", which were the original's. The original was not fenced.

The same fix delays a plain rollback of 8 or more nodes, although none is silent: with 9 nodes and 64 shards, all shards served after 38 s, against 5 s with 83ff90e6. 7 nodes had no delay.

**Cause.**

1. identity `writeAbandonment` writes an acceptance fence. The repository then grants the original no lease, and lease `readReformFence` makes its coordinator grant none while the author is unreachable.
2. identity `observeHistory` returns `errLaterCoordinatorRuns` for a coordinator on a listed, silent node, which could also belong to the given-up side of a rollback.

The delay, and the fence of a full clone, stem from identity `hasSilentMajority`, which counts the nodes that it has not asked.

**Fix.** None was attempted. Without the fence, returning peers acknowledge writes that are lost, which is worse. Asking every listed node should remove the delay and the case of a full clone, but not those of a partial one.
[docs/replication.md](../../docs/replication.md#when-a-restarted-node-waits) gives the messages and the remedies.
Since the fix of [2840](2840-excluded-nodes-served-without-the-survivor.md), the message names the node, and only its return or an acceptance ends the first case.

**Tests.** lease `TestKnownIssueAcceptedCopyFencesAStoppedOriginalWhileOneNodeIsDown` and identity `TestKnownIssueAcceptedPartialCloneWaitsBesideItsRunningOriginal` are expected to fail.
The first writes the fence itself; identity `TestAcceptedDiskFencesASilentMajorityOfAShard` shows that an acceptance writes it. No test measures the delay in a large cluster.
