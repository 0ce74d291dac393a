# 2432: The refusal of a FAILED snapshot named no remedy

**Found by** the script of an earlier bug, which ended without a result in 9 of 12 runs.

**Symptom.** An object was denied for a minute, and a restore failed. After the object had returned, the next restore was refused with the old error of that object.

**Cause.** The scrub had rightly made the snapshots FAILED ([bug 244](244-denied-object.md)), and lists them again only at its next check, a minute or more later. The script is older than that rule, and raced with that check.
The refusal did not say that `snapshot scrub` ends the wait. The script also assumes that no checkpoint has the denied pack's keys, which was wrong in 5 of 8 further runs.

**Fix.** The refusal names the command. With it and without checkpoints, the script passed in 8 of 8 runs.

**Test.** `TestCutsWaitForTheFullReadOfARestoredCutAndDoNotShareItsDamage`.

**Cost.** None.
