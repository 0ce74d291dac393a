# The upgrade from 0.1 forgot its newest snapshot if the manifest was absent

**Found by** an independent model that tested the operator's tools.

**Symptom.** The newest manifest of 0.1 was absent when the cluster first started with 0.2. The scrub reported nothing, and deleting the older
snapshots removed its objects. With the manifest back, it was listed as COMPLETE and failed `verify`.

**Cause.** The upgrade kept an absent snapshot only if a hold or a later manifest named it. No manifest names the newest.

**Fix.** It also keeps the snapshot that the catalog of 0.1 names as the latest, as FAILED, unless that has a deletion record.
`repository delete` had the same mistake, and has no catalog. In a series with only cuts of 0.1, it now refuses while a shard table belongs to no
known snapshot, unless that id is deleted too. Keeping those objects silently would make a deletion free less than it should.

**Limit.** A catalog that 0.2.0 has upgraded is not repaired. `repository delete` does not look for such tables once the series has a cut of 0.2.
repository `TestKnownIssueDeletionDamagesASnapshotThatRelease02Forgot` shows what a deletion does with such a catalog.

**Cost.** `repository delete` lists the data objects of a series of 0.1. If that cluster died just before it published a snapshot, the operator must name that id once.

**Test.** snapshot `TestUpgradeKeepsTheLatestSnapshotWithoutItsManifest`, and repository
`TestRetiredClusterKeepsTheNewestSnapshotOfFormat1WithoutItsManifest`.
