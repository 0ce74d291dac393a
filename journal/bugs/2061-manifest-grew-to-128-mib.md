# Pebble's manifest grew to 128 MiB

**Found by** an independent model that read the code of Pebble.

**Symptom.** Opening a checkpoint or starting a node took about six times the manifest in memory. Each checkpoint had a copy that no limit or metric counted.

**Cause.** `MaxManifestFileSize` had its default, and `pebble.Open` keeps the metadata of every sstable that the manifest has ever added.

**Fix.** The manifest is rewritten from 1 MiB on, and its copies count toward the checkpoints' size. A manifest above 4 MiB, as earlier releases leave one, is replayed from a copy in memory that lacks the deleted sstables. That needs a decoder for the few entry types that the engine causes; with any other, Pebble reads the original.
A first attempt refused such checkpoints instead, and left the first start after an upgrade over its budget.

**Test.** `TestManifestStaysSmallAndCountsTowardEachCheckpoint`, `TestLargeManifestIsReplayedWithoutItsDeletedSSTables`.

**Cost.** One rewrite of the list of sstables for each MiB of edits.
