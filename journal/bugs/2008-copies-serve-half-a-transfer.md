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

**What stays open.** A round needs a coordinator and a leader for every shard. If none starts within 5 s of a shard's election, or none ends within 15 s, the shard serves, and clients
can read half a transaction until the first checksum. Without that timeout, one shard without a majority would stop all others after a power loss.

**Tests.** `TestStartFromCopiesReportsATransactionThatItCannotComplete`, `TestVolumeSnapshotsWithoutALaterRecordGetOneRedo`, `TestCopiedShardsRefuseClientsAfterANewLoss`,
`TestVolumeSnapshotsServeNoHalfTransactionBeforeTheirChecksum`, `TestLateRedoKeepsAWriteFromBeforeTheLastRestart`, `TestLateRedoOverwritesAKeyOnlyOnAShardThatHasNotServed`,
and the expected failure `TestLimitVolumeSnapshotsServeHalfATransactionWhileAShardIsDown`.
