# 2008: A start from copies served half a transfer

**Found by** the project's own review, and reproduced by independent models that tested node identity and shard recovery.

**Symptom.** In a fork, and after a start from volume snapshots, a read-only `TXN` totalled 170 instead of 200, although the checksum had shown the loss.

**Cause.** Only the shards of `shard recover` refused clients after a nonzero checksum. The shards of a late redo did not even wait for the round after it.

**Fix.** The shards of every redo wait for its round. If the total has changed, they refuse clients until a restore or `--accept-partial`.
If the terms of the listed transactions add up to the total, the list is complete, and only its shards refuse.

**Cost.** An outage of those shards until the operator decides.

**What stays open.** Volume snapshots that look like a power loss serve until the first checksum. Preventing that would make each restart after a power loss wait
until every shard has a majority.

**Tests.** `TestStartFromCopiesReportsATransactionThatItCannotComplete`, `TestVolumeSnapshotsWithoutALaterRecordGetOneRedo`, `TestCopiedShardsRefuseClientsAfterANewLoss`,
and the expected failure `TestLimitVolumeSnapshotsServeHalfATransactionBeforeTheirChecksum`.
