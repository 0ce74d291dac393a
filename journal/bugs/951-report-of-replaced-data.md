# A report took over the findings of data that a restore had replaced

**Found by** a model that read the fixes of bugs 840 to 846, and reproduced by another on real processes. An independent model that tested `shard recover` found it too, as part of bug 931.

**Symptom.** A marked snapshot was restored after a later recovery. The next recovery or start from copies listed the transaction of that later recovery, which the restored data lacked as a whole.
It omitted the partial transaction of the snapshot, and had no time range.

**Cause.** A report took over the previous one whatever its generation. The mark says only that some report applied to the restored cut.

**Fix.** The findings follow the source of the restore, which the restore history has:

| Restored cut | Findings |
|---|---|
| Unmarked | None |
| Marked, later than the report, of the cluster's series, and in the next generation | Unchanged |
| Any other marked cut, or the history lacks the restore | `earlier_unlisted_until`, and the transactions that can precede the cut |

Unless they are unchanged, `--last-report` has `is_replaced`. No stored format has changed.

**Cost.** After two restores, or a failed one, the list has a time range although it may be complete.

**Test.** `TestRestoreOfAnEarlierMarkedCutReplacesTheListOfALaterRecovery`, `TestRecoveryAfterTheRestoreOfAnEarlierMarkedCutHasATimeRange`, `TestStartFromCopiesOmitsTheRepairOfReplacedData`,
`TestRecoveryAfterTheRestoreOfALaterMarkedCutKeepsTheList`, `TestFindingsFollowTheRestoredCut`.
