# A salvage copy was written in plaintext, or unsigned

**Found by** an independent model that tested access control and the admin interface.

**Symptom.** A cluster whose snapshots were refused for lack of recipients or of a signing key still wrote a salvage copy without them.

**Cause.** The copy is a repository of its own, which has no policy markers.

**Fix.** The checks of the cluster's repository and of the allowed signers run during planning, and again before the export. A cluster
without recipients uses those of the restored snapshot, which it adopts anyway.

**Test.** `TestSalvageCopyNeedsTheSigningKeyOfTheCluster`.
