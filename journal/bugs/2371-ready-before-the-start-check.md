# 2371: `/readyz` passed while the node's shards awaited the checksum round

**Found by** an independent model that tested the fix of [bug 2290](2290-start-comparison-stops-large-clusters.md). No release had it.

**Symptom.** With one replica and another node down, `/readyz` passed 0.1 s after a restart, and `GET` succeeded after 5.2 s. The refusal named `shard recover` and copies of the disks.

**Cause.** Only `status` knew of the start check, which also shared its error with the redo.

**Fix.** `/readyz` fails while a local replica awaits the check, and the refusal has its own text. A follower whose leader has joined the group since the node's start is exempt, because that leader never ends its check.

**Test.** `TestVolumeSnapshotsServeNoHalfTransactionBeforeTheirChecksum`.
