# 2202: A cluster that was recovered with old data expired its later snapshots

**Found by** an independent model that tested recovery. The fix of bug 2012 had caused it.

**Symptom.** After `shard recover --ignore-repository` from an outdated survivor, retention deleted the only snapshot with an acknowledged write.

**Cause.** The catalog continued its series without checking that the data continued the newest cut.

**Fix.** It starts a new series if the newest cut has another generation, the history has a later restore, or a shard of this generation was recovered unchecked.
The system group is re-formed before the shards, so the decision waits until they have leaders or a checked plan. Without that wait, a readable repository was adopted too early.

**Cost.** In those cases retention no longer covers the old series, as in 0.3.0.

**Tests.** `TestSeriesIsContinuedOnlyByTheDataOfItsNewestCut`, `TestRecoveryThatIgnoresTheRepositoryKeepsTheLaterSnapshot`.

**Open.** If the system group keeps its majority and only data shards go back with `--ignore-repository`, the series continues, and retention deletes the later snapshot. An independent model showed that in 3 of 3 runs; 0.3.0 does the same.
