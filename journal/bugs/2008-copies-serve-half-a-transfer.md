# 2008: A start from copies served half a transfer

**Found by** the project's own review, and reproduced by independent models that tested node identity and shard recovery.

**Symptom.** In a fork, and after a start from volume snapshots, a read-only `TXN` totalled 170 instead of 200, although the checksum had shown the loss.

**Cause.** Only the shards of `shard recover` refused clients after a nonzero checksum. The shards of a late redo did not even wait for the round after it.

**Fix.** The shards of every redo wait for its round. If the total has changed, they refuse clients until a restore or `--accept-partial`.
If the terms of the listed transactions add up to the total, the list is complete, and only its shards refuse.

**Cost.** An outage of those shards until the operator decides.

**The rest.** Volume snapshots that look like a power loss still served until the first checksum, and the late redo then skipped a part that would overwrite a key.
A shard whose replicas have all restarted now stays silent until its leader has compared its commits with the votes of every shard that has a leader
(`recovery/start_check.go`). Of any two shards, the later one makes the comparison, so it needs neither all shards nor a coordinator. Only the shards of a partial
transaction wait for the checksum and the late redo. That redo may overwrite a key on a shard that has not served since the transaction. A shard
logs the time of each passed check, as the watermark of a coordinator that does not exist, so that a further restart does not hide that it has served.

**Rejected.** Waiting for the checksum lets one shard without a majority stop all others. A timeout on that wait serves half a transaction after it. A dry run of
the late redo needs a coordinator, and sends every shard the watermarks of all others.

**Cost.** After such a restart, each node reads the evidence of the shards that it leads, and a node that does not answer adds up to 1 s. That was not measured
on a large cluster. A replica that restarts beside a running one needs one call. It needs cluster version 5.

**What the comparison cannot see.** A transaction whose evidence is over 10 minutes older than the later snapshot; two leaders that cannot reach each other; and a shard that has
served new transactions and changed its leader before the other returns. The checksum still finds those.

**Tests.** `TestStartFromCopiesReportsATransactionThatItCannotComplete`, `TestVolumeSnapshotsWithoutALaterRecordGetOneRedo`, `TestCopiedShardsRefuseClientsAfterANewLoss`,
`TestVolumeSnapshotsServeNoHalfTransactionBeforeTheirChecksum`, `TestLateRedoKeepsAWriteFromBeforeTheLastRestart`, `TestLateRedoOverwritesAKeyOnlyOnAShardThatHasNotServed`.
