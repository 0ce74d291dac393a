# For a time after a restore, readers and `revert` used the discarded data

**Found by** an independent model that tested the operator's tools. One that tested the clients saw the stale answers of `read_snapshot.py`.

**Symptom.** From the switch of a restore until the next cut, `@TIME` and `@now` selected the last cut of the discarded data, without a warning.
`snapshot get` and `snapshot sum` printed it, and `revert --from @TIME` wrote it into the live cluster. Without recovery points the period lasted until the next snapshot.
`read_snapshot.py` also read its last recovery point although a newer snapshot, a gap or a move of the cluster had followed.

**Cause.** The fix of [bug 440](440-time-selects-replaced-data.md) applied its check only to `restore`. The script searched only the runs of the head.

**Fix.** `CheckTimeIsCovered`, which the readers, `feed`, `revert` and both `hold` commands call, makes the same check. So does `repository hold @now`.
Ids still select the replaced cuts. The script accepts a time only between two consecutive points of one generation, or at a point's exact `cut_time`.
It accepts `@now` only if the repository shows no later cut, series, restore or move.

**Cost.** `@now` fails between a restore and the next cut, also for `feed --from @now`. Each selection by time reads the history since its cut.
The script refuses some times that `snapshot verify` accepts, such as one after the last point.

**Tests.** repository `TestRestoreRefusesATimeAtWhichTheDataOfItsCutWasReplaced`, `TestHoldOfARetiredClusterRefusesATimeAtWhichTheDataOfItsCutWasReplaced`; clients
`TestPythonReaderRefusesATimeThatItsRecoveryPointDoesNotStandFor`, `TestPythonReaderRefusesNowInARepositoryThatTheClusterHasLeft`.
