# The engine's syncs were not all checked

**Found by** a model that compared the documents with the code. No loss was observed.

**Cause.** Only the Raft log checked ext4's journal after a sync ([false-sync.md](../false-sync.md)). With `engine/` on another file system, a false
sync of a flush let the log be truncated. Separately, errors on the manifest's length file were ignored, so that later damage could pass for a torn write.

**Fix.** Each sync of the manifest, and each ingestion, checks the journal of the engine's own file system. An error on the length file fails the manifest's sync.
Refusing two file systems was the alternative; it would have stopped nodes that 0.2.0 runs.

**Cost.** Two system calls for each flush step. Not measured.

**Tests.** `TestManifestSyncFailsIfItsLengthIsNotStored`, and `TestFlushIsNotDurableIfTheJournalAbortsBeforeItEnds` in `test/durability`, which needs root.
The second aborts a real journal after the last sync of a flush; it does not produce a false sync itself.
