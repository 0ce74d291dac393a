# Bug 623 returned while cuts were marked

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** In the in-process cluster of the tests, a recovery from a deposed leader neither completed nor listed an acknowledged transfer. Confirming the repair of the earlier report would end the mark. It was not run on real processes.

**Cause.** Any mark disabled the committed watermarks. That protects only the manual repair of transactions that an earlier redo left out, which needs `unlisted_until`. A listed one has evidence or no write set, and is never redone.

**Fix.** Only `earlier_unlisted_until` disables them, and the new report then has `unlisted_until` too.

**Test.** `TestRedoCompletesAnAttemptBelowAnUncommittedWatermark`, `TestReportTakesOverFindingsUnlessTheirRepairSurvives`.
