# A waiting snapshot built on an unread parent

**Found by** an independent model that tested restores.

**Symptom.** `snapshot create` waited for the read of a restored cut. When a second restore began, it returned the unreadable safety snapshot as COMPLETE.

**Cause.** The attempt that only the safety request may start answered every running request.

**Fix.** While the parent is unverified, an attempt answers only safety requests.

**Test.** `TestSafetySnapshotOnAnUnverifiedParentAnswersNoOtherRequest`.

**Cost.** Such a request waits longer, and can get a cut from after the second restore.
