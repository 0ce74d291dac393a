# A slow repository hid the fence

**Found by** an independent model that tested the membership fixes. With 1.1 s for each S3 request, a cut-off system majority never stopped serving.

**Cause.** Each read of the fence was canceled after 1 s.

**Fix.** The read continues for up to 5 s, and its result counts for later leases. A command that needed over 1 s to publish its fence waits 7 s longer. Holding every lease until the read ends was rejected: a hung repository and one dead node would then come close to stopping the cluster.

What remains: if the repository is slow only for the cut-off side, that side can stop up to 7 s late. Until the read ends it cannot read the repository, which is the limit of bug 32.

**Cost.** Those 7 s.

**Test.** membership `TestMajorityReadsTheFenceFromASlowRepository`. No test covers the longer wait.
