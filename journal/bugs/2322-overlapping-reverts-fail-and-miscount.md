# 2322: Overlapping runs of `revert` failed with `IDCONFLICT`, and miscounted

**Found by** an independent model that tested the fix of bug 2262.

**Symptom.** Two runs with `--overwrite` beside a writer exited with `IDCONFLICT` in 6 of 10 rounds. Without a writer, they reported up to 5,000 of 3,000 keys as reverted, and keys as written since.

**Cause.** Both runs take the same id for a key. With different guards the second got `IDCONFLICT`, which was final. With equal ones it got the first one's `OK`, and counted that.
A value that was read before the other run's commit was also paired with the id of that commit.

**Fix.** Each run adds a guard with its own random value, so only the run that writes gets `OK`. After `IDCONFLICT` it reads the key again, as after a failed guard.
A key with a committed id and another value than that of `--from` is read a second time.

**Cost.** One more guard in each `TXN`, and a second read of the keys that were written since an earlier run.

**Tests.** `TestOverlappingRevertsCountEachKeyOnce`, `TestRevertReportsNoWriteForAKeyThatIsRevertedDuringItsRead`.
