# 2020: A hold made retention delete a snapshot

**Found by.** an independent model that tested recovery.

**Effect.** `snapshot hold @TIME` on a point before the first snapshot of a month made retention delete that snapshot within seconds. `--keep-last` had the same fault.

**Cause.** A held point becomes a snapshot at its cut time, and so became the first of its period.

**Fix.** The catalog marks kept points, and the rules also select among the snapshots without them. Sparing only snapshots without a hold would have deleted it at the release of the hold.

**Test.** `TestKeptPointDisplacesNoSnapshotFromRetention`.

**Points of earlier releases.** An independent model that tested the operator's procedures found that a point which release 0.3.0 had held lacked the mark. After a coordinator of such a
release, retention now waits until the marks have been read from the manifests, in the pass that finds the PARTIAL snapshots of 0.2.1. A repaired snapshot gets its mark from its manifest too.
The tests are `TestRetentionWaitsForTheKeptPointsOfRelease030` and `TestPointThatRelease030HasHeldDisplacesNoSnapshot`.
