# 2462: A restore under a coordinator with a slow clock forgot all watches

**Found by** an independent model that tested the core, with a wrong wall clock in one server process.

**Symptom.** With the coordinator over 20 minutes behind, an `EXEC` after a restore overwrote an acknowledged write (3 of 3 runs), as in bug 2037.

**Cause.** The restore dated the end of the replaced watches by the local clock, and the shards compare that with the time of their majority. By the code, a later coordinator with a
fast clock deleted the watches early, and salvage copies and the restore's history were misdated.

**Fix.** The restore reads all wall time through one function, which corrects the local clock by the bounds of the system group. Replaced watches end 20 minutes after the later bound, and are
deleted by the earlier one.

**Test.** clients `TestRestoreKeepsWatchesUnderACoordinatorWithASlowClock`.
