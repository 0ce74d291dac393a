# Snapshots of 0.1 from before a change of signing key were reported as damaged

**Found by** an independent model that tested the fixes of bugs 924 and 925.

**Symptom.** A cluster of 0.1 rotated its signing key, or turned signing on, and was upgraded. Every scrub exited with 1, and called the manifests
of the earlier, intact snapshots replaced.

**Cause.** 0.1 did not record former keys, so the upgrade took those manifests for forged. 0.2.0 did the same, but its scrub reported only new damage.

**Failed attempt.** In 912271b and 64e0942, the upgrade and the scrub trusted a manifest whose hash an authentic record has as its predecessor.
That trusted edited manifests (bug 987), which is worse, so it was undone. The chain also ended at a deletion from before the change, and at a FAILED snapshot (bug 989).

**Fix.** See [the design](../snapshots-of-0.1-without-trust.md).

**Test.** `TestUnsignedManifestOfRelease01IsUntrustedAndNotDamaged`.
