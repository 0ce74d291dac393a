# 2312: A rolled-back shard got no hold if its chain had been dropped

**Found by** an independent model that tested the fix of [2202](2202-old-data-expires-later-snapshots.md). Release 0.3.0 has it.

**Symptom.** If the recipients changed between the last cut and the first cut after a rollback of a shard, retention deleted the last copy of the lost writes.

**Cause.** The check compared the shard's log with the end of its chain, and dropping a chain forgot that end.

**Fix.** `Chain.DroppedEnd` keeps that index and term until the next cut, within one epoch and generation. Earlier releases ignore the field.

**Test.** The cases with a dropped chain in `TestRetentionKeepsTheSnapshotThatARolledBackShardLacks`.
