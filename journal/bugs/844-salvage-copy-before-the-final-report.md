# A salvage copy between a redo and its final report was not marked

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** The redo ended during a restore, so no shard was stale. The copy had a partial transaction without `may_have_partial_transactions`. The test extends this period, normally under a second, with a fault point.

**Cause.** A recovery sets the mark only with its final report. Other cuts wait for that, but a salvage copy does not.

**Fix.** A salvage copy is also marked while a recovery is pending.

**Test.** `TestSalvageCopyIsMarkedUntilTheReportOfARecoveryIsFinal`.
