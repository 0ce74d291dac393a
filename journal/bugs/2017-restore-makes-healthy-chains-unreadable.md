# A restore made healthy chains unreadable

**Found by** an independent model that tested checkpoints. A narrower case was a known issue.

**Symptom.** After the restore of a cut with one flipped bit in a base, all later recovery points and COMPLETE snapshots were unreadable.

**Cause.** A restore from checkpoints reads no base, and its cut became the parent. The check of a new snapshot read a parent last, and always from its first shard.

**Fix.** The nodes read the whole parent, from the start of staging. No attempt starts until the catalog has the verdict, and after damage the shards upload bases. Damage that is found before the switch fails the restore.
The check of a new snapshot now continues in the parent where the last one stopped. [Checks after a restore](../checks-after-a-restore.md) has the options and the cost.

**Test.** `TestNoCutBuildsOnAParentBeforeItsVerification`, `TestVerdictOnAStagedParentOutlastsTheSwitch`, `TestCutsWaitForTheFullReadOfARestoredCutAndDoNotShareItsDamage`.

**Failed attempt.** A scrub of the parent after the switch, without a wait, listed unreadable cuts until it had finished.
