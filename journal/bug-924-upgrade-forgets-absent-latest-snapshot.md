# The upgrade from 0.1 forgot its newest snapshot if the manifest was absent

**Found by** an independent model that tested the operator's tools.

**Symptom.** The newest manifest of 0.1 was absent when the cluster first started with 0.2. The scrub reported nothing, and deleting the older
snapshots removed its objects. With the manifest back, it was listed as COMPLETE and failed `verify`.

**Cause.** The upgrade kept an absent snapshot only if a hold or a later manifest named it. No manifest names the newest.

**Fix.** It also keeps the snapshot that the catalog of 0.1 names as the latest, as FAILED, unless that has a deletion record.

**Limit.** `repository delete` on a repository that only 0.1 has written has no catalog, and no record there names such a snapshot, so it can still
free that snapshot's objects. The same holds for an older snapshot that only an absent manifest names, and for a cluster that 0.2.0 has already upgraded.

**Cost.** None.

**Test.** snapshot `TestUpgradeKeepsTheLatestSnapshotWithoutItsManifest`.
