# 2009: A reused id gave a false PARTIAL

**Found by** the project's own review, and reproduced by an independent model that tested shard recovery.

**Symptom.** An id was used, its home was recovered, and the id was used again after its retention. A second recovery then loaded the home from a cut with the first use.
Both transfers were whole, but the checksum was not zero, and the shard refused clients.

**Cause.** The redo replaces the first record by the second. The shard guessed from the two terms that a recovery had discarded the first commit, and took it out of the checksum.

**Fix.** Only a cut that an earlier `--ignore-repository` passed over can bring a discarded commit back, and the coordinator knows those (`revived_shards`). On every other shard
it uses the new step `RedoRecordReuse`, which keeps the first use counted. On a revived shard the guess remains.

**Cost.** The step needs cluster version 5.

**Test.** `TestChecksumIsZeroAfterTheRedoOfAnIDWithTwoCommits`.
