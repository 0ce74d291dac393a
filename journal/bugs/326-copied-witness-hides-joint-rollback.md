# A chown of the only witness hides a joint rollback

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. One node stopped. The other two took writes and returned to old volumes, and the first restarted after a `chown`. 10 of 10 keys had old values.

**Cause.** A `chown` looks like a copy, so the first node answers as restored, and the others conclude that the cluster starts from copies of all disks.

**Fix.** Only a disk that is behind the repository's records answers as restored; see [the rules](../disk-and-cluster-identity.md). Comparing inodes and birth times was rejected, because a real copy would remain.

**Cost.** Copies of all disks need `node accept-disk` if only some nodes have run since, unless their original answers.

**Test.** membership `TestWitnessWithCopiedFilesExposesAJointRollback`; rollback `TestCopyOfACurrentDiskIsAnIntactWitness`.
