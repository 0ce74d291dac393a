# Snapshots of 0.1 from before a change of signing key were reported as damaged

**Found by** an independent model that tested the fixes of bugs 924 and 925. Partly fixed.

**Symptom.** A cluster of 0.1 rotated its signing key, or turned signing on, and was upgraded. Every scrub exited with 1, and called the manifests
of the earlier, intact snapshots replaced.

**Cause.** 0.1 did not record former keys, so the upgrade took those manifests for forged. 0.2.0 did the same, but its scrub reported only new damage.

**Fix.** The upgrade also trusts a manifest whose hash an authentic manifest or deletion record has as its predecessor.
So does the scrub, which readmits those of a cluster that 0.2.0 upgraded. For any other, its error names the signature and `--public-key`.

**Still open.** That chain ends at a deletion record from before the change, because no later hash covers it. That deleted snapshot and the
retained ones before it are still FAILED in the catalog. They stay listed and can be verified, but the scrub does not read their packs, and retention skips them.
Trusting such a record would let anyone with
write access add or remove snapshots. For a rotation, give the nodes the former key with `--public-key`; the next scrub readmits the retained snapshots.

**Cost.** If a manifest is unreadable, the upgrade and each scrub read the manifests and deletion records once more.

**Test.** snapshot `TestScrubAcceptsOnlyLinkedManifestsWithoutATrustedSignature`;
repository `TestHashesAuthenticateOnlyEarlierManifestsOfAFormerKey` and `TestKnownIssueDeletionByAFormerKeyOfRelease01FailsEarlierSnapshots`.
