# `earliest_checkpoint_time` was too early

**Symptom.** Found by reading. A restore to a cut after that time could need a full read of some shards. Its contents were right.

**Cause.** Any finished merge, of any shard, made a new base pass for that of a background merge, to which increments lead. So did an urgent merge, which writes the base after a bulk import.

**Fix.** A new base continues its chain only if a background merge of that shard wrote it, the chain overlaps the previous cut, and recovery points are on.

**Test.** Six new cases of `TestOnlyALargeBaseWithoutAMergeOutdatesTheCheckpoints`.
