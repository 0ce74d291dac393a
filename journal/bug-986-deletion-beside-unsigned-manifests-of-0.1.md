# `repository delete` failed beside unsigned manifests of 0.1

**Found by** an independent model that tested the fixes of bugs 924 and 925.

**Symptom.** A cluster of 0.1 had turned signing on after its first snapshots. `repository delete` unlisted the oldest, freed nothing, and exited with 1:
"the manifest is not signed". So did each repetition.

**Cause.** The collection needs the hash or a trusted signature of the neighboring snapshots. Only direct predecessors of signed records had a hash.

**Fix.** It follows the chain of hashes, as the upgrade does since bug 985. As there, that chain ends at a deletion record from before the change,
so the command can still fail below one.

**Cost.** With such manifests, the command reads the series once more.

**Test.** repository `TestRetiredClusterKnowsTheHashesOfUnsignedPredecessors`.
