# 2020: A hold made retention delete a snapshot

**Found by.** an independent model that tested recovery.

**Effect.** `snapshot hold @TIME` on a point before the first snapshot of a month made retention delete that snapshot within seconds. `--keep-last` had the same fault.

**Cause.** A held point becomes a snapshot at its cut time, and so became the first of its period.

**Fix.** The catalog marks kept points, and the rules also select among the snapshots without them. Sparing only snapshots without a hold would have deleted it at the release of the hold.

**Test.** `TestKeptPointDisplacesNoSnapshotFromRetention`.
