# The restore of a cut between two recoveries before the upgrade ended the mark

**Found by** an independent model that tested the fix of bug 935.

**Symptom.** A recovery on 0.2.0 left half of a transfer. A snapshot, a second recovery and `upgrade finalize` followed. After the restore of that snapshot, cuts had the half and no mark.

**Cause.** The period of bug 935 began with the last report, although its `unlisted_until` stood for an earlier one.

**Fix.** The period has no start if the report has `unlisted_until`.

**Cost.** After such a report, the restore of a whole cut from before it marks later cuts too, until `--confirm-repair`.

**Test.** `TestRestoreBeforeFinalizeOfACutWithUnknownFindingsNeedsARepair`.
