# A second recovery listed no partial transfer

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a recovery with `--ignore-repository`, a second one from the old cut listed 0 of 20 partial transfers.

**Cause.** The first had started behind the cut, and reused its last log indexes. The second counted those as complete.

**Fix.** A cut from before an earlier recovery proves no index, unless that recovery loaded it.

**Test.** `TestBackupFromBeforeAnEarlierRecoveryProvesNoIndex`.
