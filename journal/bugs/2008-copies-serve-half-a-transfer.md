# 2008: A start from copies served half a transfer

**Found by** the project's own review, and reproduced by independent models that tested node identity and shard recovery.

**Symptom.** In a fork, and after a start from volume snapshots, a read-only `TXN` totalled 170 instead of 200, although the checksum had shown the loss.

**Cause.** Only the shards of `shard recover` refused clients after a nonzero checksum. The shards of a late redo did not even wait for the round after it.

**Fix.** The shards of every redo wait for its round. If the total has changed, they refuse clients until a restore or `--accept-partial`.
If the terms of the listed transactions add up to the total, the list is complete, and only its shards refuse.

**Cost.** An outage of those shards until the operator decides.

**The rest.** Volume snapshots that look like a power loss still served until the first checksum, and the late redo then skipped a part that would overwrite a key.
A shard whose replicas have all restarted now refuses clients until a checksum round (`recovery/start_check.go`). The late redo may overwrite a key on a shard that has not served
since the transaction. A shard that serves without a round logs the time, as the watermark of a coordinator that does not exist, so that a further restart does not hide that.
It needs cluster version 5. [Bug 2290](2290-start-comparison-stops-large-clusters.md) has the costs, and the attempt that came first.

**The timeouts.** At first a shard served if no round had started 5 s after its election, or ended after 15 s. That guess also fired with every node running: in plain restarts of 400 processes,
behind a dead link to the coordinator, and during a restore, which ran no round. Now it serves without a round only if none can be expected (`recovery/start_wait.go`):

| What the node finds | It serves after |
|---|---|
| A shard without a leader, or the system group, lacks a majority of nodes that answer a probe, directly or through another node | 5 s of that, in which no other shard has gained a leader |
| The nodes answer and a group still has no leader, as when they wait for an operator | 30 s in which no shard has gained a leader |
| Every shard has a leader, and the rounds fail both with and without a barrier | 60 s |

The coordinator counts the shards without a leader once for all waiting nodes, and probes only nodes that are marked as down. That mark alone is no evidence, because a node keeps it from its start
until its disk is admitted. The polls and the sums go around a dead link, and `shard move` refuses a waiting shard.

**Cost.** With a shard down, the others serve after 6.2 s instead of 5.2 s, in three runs. The other two rows took 5 and 15 s before. 62 nodes with 1,860 shards on 5 cores served 7 s after
a kill of all in two runs, against 7 and 8 s before, and none without a round. 150 nodes with 4,500 shards on those cores served after 26 and 30 s, against 23 and 30 s.
Before, they logged 1,119 times that shards served without a round, and now never. 400 nodes were not measured again.

**What stays open.** Let T write shards A and B, and let A have applied it. In one history B has T too, and is down after a power loss. In another, B is a copy from before T, and is down.
All running nodes have the same state and get the same messages in both. The first is an ordinary outage, in which A must serve, so A serves in the second too. A node that is about to start
cannot be told from one that never will, so any finite wait has this remainder. The second and third rows are the same case for a group that answers and does not work.

That argument covers only transactions with a part on the missing shard. One between two running shards is decidable from their evidence, but not from the total, because the terms of the missing shard
are in every sum. That comparison was [bug 2290](2290-start-comparison-stops-large-clusters.md). Likewise, nothing but the coordinator adds up the sums. So while a shard or the system group is down,
clients can read half of any transaction, and a resent one can be applied twice, until the first round.

**Tests.** `TestStartFromCopiesReportsATransactionThatItCannotComplete`, `TestVolumeSnapshotsWithoutALaterRecordGetOneRedo`, `TestCopiedShardsRefuseClientsAfterANewLoss`,
`TestVolumeSnapshotsServeNoHalfTransactionBeforeTheirChecksum`, `TestVolumeSnapshotsServeNoHalfTransactionWhileRoundsFail`, `TestRestartedShardGetsItsVerdictAcrossADeadLink`,
`TestStartWaitEndsOnlyWhenNoRoundCanBeExpected`, `TestLateRedoKeepsAWriteFromBeforeTheLastRestart`, `TestLateRedoOverwritesAKeyOnlyOnAShardThatHasNotServed`,
and the expected failure `TestLimitVolumeSnapshotsServeHalfATransactionWhileAShardIsDown`.

**Cost of waiting for progress.** An independent model started 7 of 24 nodes at once and the others 4 s apart, with one replica. The first shards served after 68.5 s instead of 5.6 s.
With three replicas on 48 nodes that started 2 s apart, it was 33 s instead of 22 s. That stays: serving sooner is what exposed half a transaction.
