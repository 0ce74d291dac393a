# The chain of hashes trusted an edited manifest

**Found by** an independent model that tested the attempted fixes of bugs 985 and 986. No release had it.

**Symptom.** Two manifests of 0.1 were edited, and the later one was deleted. The next scrub called the earlier one intact, and retention then deleted an authentic snapshot in its place.

**Cause.** A signed deletion record repeats the predecessor of a manifest whose signature was not checked, also in 0.1.0 and 0.2.0. The attempt took that hash for authentic.

**Fix.** The attempt was undone. Starting the chain only at manifests was not tried: any deletion would end it, and retention deletes routinely.

**Test.** The finder's script, on real processes. `TestKnownIssueScrubRejectsAManifestFromBeforeSigningInRelease01` fails if the scrub follows such a chain again.
