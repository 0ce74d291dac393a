# 2431: Every restore failed on slow disks again

**Found by** the script of [bug 098](098-restore-on-slow-disks.md), which had been taken for too slow, when it was run with a longer timeout.

**Symptom.** With syncs of 2 s, four of four restores were rolled back with "the safety snapshot ... made no progress for 30s". Release 0.3.0 completed the restore.

**Cause.** That timeout counted only bytes as progress. The safety snapshot had 307 bytes, and needed a series of commits of the system group, each of about 4 s: over 30 s in all.

**Fix.** Storing the request, each phase beyond the furthest of its attempts, and the decision are progress too. Repeated attempts that get no further still are not. Three of three restores then completed.

**Tests.** `TestSafetySnapshotCompletesAlthoughEachStepIsSlow` on real processes, and `TestRequestProgressesOnlyBeyondItsFurthestStepOrByte`.

**Cost.** Clients are refused for as long as those steps take. The whole restore took 207 to 235 s on a busy machine, and 243 s with 0.3.0. That exceeds the script's 200 s, and was not shortened.

No fixed wait causes that. With syncs of 1 ms, 0.5 s, 1 s and 2 s, the command took 1 s, 41 s, 100 s and 207 and 222 s: about 100 syncs in a row. 0.3.0 took 208 s beside it.
