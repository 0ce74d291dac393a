# `repository delete` failed beside unsigned manifests of 0.1

**Found by** an independent model that tested the fixes of bugs 924 and 925.

**Symptom.** A cluster of 0.1 had turned signing on after its first snapshots. `repository delete` unlisted the oldest, freed nothing, and exited with 1:
"the manifest is not signed". So did each repetition.

**Cause.** The collection needs the hash or a trusted signature of the neighboring snapshots. Only direct predecessors of signed records had a hash.

**Failed attempt.** In fd8180d, the command followed the chain of hashes. It could then free the data of a retained snapshot (bug 988), so that was undone.

**Fix.** See [the design](../snapshots-of-0.1-without-trust.md).

**Test.** `TestSnapshotsOfRelease01WithoutTrustedSignaturesAreDeletedOneByOne`.
