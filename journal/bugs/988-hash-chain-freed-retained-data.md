# `repository delete` freed the data of a snapshot whose manifest was absent

**Found by** an independent model that tested the attempted fixes of bugs 985 and 986. No release had it.

**Symptom.** An unsigned manifest of 0.1 was absent while earlier snapshots were deleted. When it returned, its objects were gone.

**Cause.** The attempt retained the manifests that the chain of hashes reached, but not the predecessors that those named.

**Fix.** The attempt was undone, so the collection refuses again.

**Test.** The finder's script, on real processes. `TestKnownIssueRetiredClusterLacksTheHashesOfUnsignedPredecessors` fails if the command follows such a chain again.
