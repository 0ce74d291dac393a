# The restore of a cut of a restored salvage copy ended the mark

**Found by** an independent model that tested the fix of bug 937.

**Symptom.** Before `upgrade finalize`, a salvage copy with half a transfer was restored, and a snapshot taken. After a later restore of that snapshot, cuts had the half and no mark.

**Cause.** `upgrade finalize` recorded the period of bug 935 only for a report.

**Fix.** It also records the cuts since the restored salvage copy.

**Cost.** The period includes the cuts between the writing of the copy and its restore, which may be whole.

**Test.** `TestFinalizeRecordsTheCutsOfARestoredSalvageCopy`.
