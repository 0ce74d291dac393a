# A report of 0.2.0 still applied after the restore of an earlier cut

**Found by** an independent model that tested the fixes of bugs 932 and 951.

**Symptom.** After a recovery on 0.2.0, the snapshot from before its partial transfer was restored. The data was whole, but `upgrade finalize` marked all later cuts.

**Cause.** The restored cut was compared with the report's `end_time`, which 0.2.0 does not store, so every cut counted as later.

**Fix.** Such a report is compared by its `start_time`.

**Test.** `TestFindingsOfAReportWithoutEndTimeFollowARestoreBeforeFinalize`.
