# 2473: The data of a deleted safety snapshot of a left series was uploaded again

**Found by** an independent model that tested the operator's tools.

**Symptom.** After `repository delete --force` of an unread safety snapshot, the nodes wrote a salvage copy that nothing deletes.

**Cause.** The read of a snapshot of a left series did not look for its deletion record, and took the deletion for damage.

**Fix.** Every snapshot that the catalog does not list takes the path that checks for that record. If the cluster has moved to another repository, it sees neither the snapshot nor the record, and still writes the copy, as documented.

**Test.** `TestDeletionOfAnUnreadSafetySnapshotOfALeftSeriesFreesTheKeptData`.
