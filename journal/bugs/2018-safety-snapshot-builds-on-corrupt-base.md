# A restore erased the only intact copy

**Found by** an independent model that tested checkpoints. It is the worst case of the known issue that a cut can build on unread corruption.

**Symptom.** The safety snapshot built on a base with one flipped bit, the restore erased the replaced replicas, and the undo failed.

**Cause.** The chains were read for half a second before the fence.

**Fix.** They are read in full during staging, and damaged shards get new bases before the fence. A restore from checkpoints waits for at most 3 s. After every switch the nodes keep the files of the replaced generation
until the safety snapshot itself has been read. If it is damaged, those files become a salvage copy. [Checks after a restore](../checks-after-a-restore.md) has the options and the cost.

**Test.** `TestRestoreUploadsNewBasesBeforeItsSafetySnapshotIfTheChainsAreDamaged`, `TestReplacedDataIsUploadedAgainIfItsSafetySnapshotIsDamaged`, `TestKeptGenerationOutlastsItsGroupsAndARestartUntilItIsReleased`.

**Failed attempt.** At first the scrub judged the damaged pack at its configured rate. At the lowest one, all three attempts of the next cut timed out, and the restore failed. The scrub of a few suspected objects is now only paced.

**Still open.** An ordinary cut can build on corruption that nothing has read yet (`TestLimitSnapshotBuildsOnCorruptionBeyondItsCheck`). The replicas then still have the data.
