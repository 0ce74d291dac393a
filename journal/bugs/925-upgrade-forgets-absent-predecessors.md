# The upgrade from 0.1 forgot absent snapshots that no manifest names

**Found by** an independent model that tested the fix of bug 924.

**Symptom.** As in bug 924, for an older snapshot: its manifest was absent at the upgrade, and its successor was deleted, or absent too.
Deletions removed its objects, and with the manifest back it was listed and failed `verify`.

**Cause.** The upgrade followed only the predecessors in manifests. The fix of bug 924 added only the newest snapshot.

**Fix.** `FindMissingPredecessors` also follows deletion records. Below a snapshot whose predecessor is unknown, it takes each attempt that has
a shard table, down to the next one with a record. It does not look at tables where the links are intact, because a failed attempt can leave one.

**Cost.** The upgrade reads all deletion records, and the manifests twice. A failed attempt that left its table directly below an absent
snapshot becomes a FAILED snapshot, which the operator deletes.

**Test.** snapshot `TestUpgradeKeepsAbsentSnapshotsThatNoManifestNames`.
