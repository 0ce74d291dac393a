# `restore @TIME` and `@now` revived the data that a restore had replaced

**Found by** an independent model that tested the operator's tools.

**Symptom.** The site was lost after a restore and before the next full copy, and `restore @now` brought the replaced data back. So did a
time between a restore without a safety snapshot and the next recovery point.

**Cause.** Only replaced cuts marked a restore among the recovery points. The selection ignored the restores in the history.

**Fix.** A time is refused if the last restore up to it replaced the generation of the selected cut with another cut. The error names both ids.
The first version missed a restore in a later series.
Points of two generations are no longer adjacent, so `snapshot window` shows a gap. The record of a restore has the time of its switch, and no longer that
of its end, and the restore waits up to 3 s for its publication.
`latest` still means the newest snapshot, whatever was restored since.

**Cost.** A time between the last point and a restore without a safety snapshot is refused too.

**Tests.** repository `TestRestoreRefusesATimeAtWhichTheDataOfItsCutWasReplaced`, `TestPointsOfTwoGenerationsHaveAGapBetweenThem`; restore
`TestTimeBetweenTheSwitchAndItsRecordSelectsNoReplacedData`.
