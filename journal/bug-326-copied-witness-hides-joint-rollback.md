# A chown of the only witness hides a joint rollback

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. One node stopped. The other two took writes and returned to old volumes, and the first restarted after a `chown`. 10 of 10 keys had old values.

**Cause.** A `chown` looks like a copy, so the first node answers as restored, and the others conclude that the cluster starts from copies of all disks.

**Open.** No fix was tried. The two cases may leave the same evidence, so a fix may have to make such a start need `node accept-disk`.

**Test.** rollback `TestKnownIssueCopyOfACurrentDiskIsNoIntactWitness` shows the cause.
