# A re-formed system group lost the mark of partial transactions

**Found by** an independent model that tested `shard recover`.

**Symptom.** A voter was stopped during a recovery that left a partial transaction, and was later the only survivor. The shards were loaded from a marked cut, but the report was empty, and later snapshots had no mark.

**Cause.** Only the system group and the topology had the mark and the report. A recovery ignored the mark in a manifest.

**Fix.** A re-formed system group takes the mark from the newest cut together with the settings, before its first cut, unless it knows a later repair. With that mark or the topology's, its report has
`earlier_unlisted_until`. So has the report of any recovery that loads a shard from a marked cut which no known repair has followed.

**First attempt.** It read only the newest cut. A second model found two gaps: a fallback from a damaged, unmarked cut to a marked one, and a recovery of only the system group, whose report stayed empty.

**Cost.** The report also has that time if the survivor had missed nothing, and cuts are marked again if it missed a repair that no cut followed.

**Test.** `TestReformedSystemGroupTakesTheMarkFromTheNewestCut`, `TestRecoveryOfOnlyTheSystemGroupReportsAMissedRecovery`, `TestFallbackToAMarkedCutAfterAMissedRepairIsReported`.
