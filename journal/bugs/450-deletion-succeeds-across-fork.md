# `snapshot delete` reported a deletion that a fork had dropped

**Found by** an independent model that tested the operator's tools.

**Symptom.** The cluster found a fork while it published a deletion. The command printed "deleted", and the snapshot stayed listed.

**Cause.** A new series drops pending deletions, and the command took their absence for completion.

**Fix.** The command fails if the cluster has left the snapshot's series, as `hold` does.

**Test.** snapshot `TestDeletionFailsIfTheClusterLeavesItsSeries`.
