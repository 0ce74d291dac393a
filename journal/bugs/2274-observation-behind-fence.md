# 2274: A restore after a crash refused clients for 11 s

**Found by** an independent model that tested the core.

**Symptom.** Soon after a crash of all nodes, clients got `LOADING` for 11.3 s during a restore.

**Cause.** The safety snapshot waited behind the fence for the observation of the incarnation.

**Fix.** `ReserveBarrier`, which precedes the fence, waits for it. The same check then saw no `LOADING`.

**Test.** `TestRestoreAfterACrashFencesOnlyWhenItCanTakeItsSafetySnapshot`.
