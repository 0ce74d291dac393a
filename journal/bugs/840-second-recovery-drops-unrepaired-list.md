# A second recovery dropped the list of unrepaired transactions

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** Cuts were still marked, but `--last-report` said that no transaction needed a repair.

**Cause.** Each recovery replaced a final report.

**Fix.** While cuts are marked, the new report has the former findings in `earlier_transactions` and `earlier_unlisted_until`. They are separate from `transactions`, because the operator may have repaired them
already, and the redo removes entries from that list. Beyond 2 MiB, or about 14,000 transfers, only the time remains.

**Test.** `TestSecondRecoveryKeepsTheUnrepairedTransactions`, `TestReportTakesOverFindingsUnlessTheirRepairSurvives`.
