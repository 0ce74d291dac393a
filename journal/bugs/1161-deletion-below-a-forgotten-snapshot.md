# A deletion removed the objects of a snapshot that the upgrade had forgotten

**Symptom.** When its manifest returned, the snapshot of 0.1 was listed and failed `verify`.

**Cause.** The collection kept only what the snapshots of the catalog needed.

**Fix.** It keeps what any undeleted shard table of 0.1 names, and the scrub adds the snapshot to the catalog ([design](../snapshots-of-0.1-without-trust.md)).

**Test.** `TestDeletionKeepsTheObjectsOfASnapshotThatRelease02Forgot`.
