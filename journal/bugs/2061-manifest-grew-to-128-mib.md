# Pebble's manifest grew to 128 MiB

**Found by** an independent model that read the code of Pebble.

**Symptom.** Opening a checkpoint or starting a node took about six times the manifest in memory. Each checkpoint had a copy that no limit or metric counted.

**Cause.** `MaxManifestFileSize` had its default, and `pebble.Open` keeps the metadata of every sstable that the manifest has ever added.

**Fix.** The manifest is rewritten from 1 MiB on, and its copies count toward the checkpoints' size. A checkpoint whose manifest exceeds 1/24 of the engine's memory, as those of 0.3.0 can, is not opened.

**Still open.** The first start after 0.3.0 replays that release's manifest once.

**Test.** `TestManifestStaysSmallAndCountsTowardEachCheckpoint`.

**Cost.** One rewrite of the list of sstables for each MiB of edits.
