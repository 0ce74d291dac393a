# 2360: A re-formed system group freed the replaced data without reading its safety snapshot

**Found by** an independent model that tested the fixes of restores.

**Symptom.** After `shard recover` from a voter that had missed a restore, the nodes freed the replaced data although its safety snapshot was damaged. 200 of 200 payments had no restorable copy.

**Cause.** A safety snapshot that the catalog did not list counted as deleted. The list of kept generations came from the newest topology, but the catalog from the outdated voter.

**Fix.** Only a decided deletion or a deletion record counts. Any other unlisted snapshot is read in full, and copied again if it is damaged or absent. A start from copies of disks takes the same path, which was not run.

**Test.** `TestUnlistedSafetySnapshotCountsAsDeletedOnlyWithEvidence`, and `TestDeletionOfAnUnreadSafetySnapshotFreesTheKeptData` for the opposite case.
