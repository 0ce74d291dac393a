# 2200: A re-formed system group deleted a held snapshot

**Found by** an independent model that tested recovery. The fix of bug 2012 had caused it.

**Symptom.** The survivor had missed a hold. `snapshot delete` or retention decided a deletion before the repository was read, and it was published afterwards.

**Cause.** Deletions ignored `MayLackStatements`, and the adoption dropped the holds of snapshots with a pending deletion.

**Fix.** While statements may be missing, `Delete` is refused, and no snapshot or point expires. If a pending deletion is not in the history, the catalog starts a new series.

**Cost.** Nothing can be deleted until the re-formed group has read the repository.

**Tests.** `TestNothingIsDeletedWhileStatementsMayBeMissing`, `TestStatementsAreAdoptedOnlyIfTheyHaveEachPendingDeletion`.
