# 2241: A repeated `revert --overwrite` left the keys that were written since its last run

**Found by** the fix of bug 2027, as its cost.

**Symptom.** If the bad writes came again, the same command reverted nothing and exited with 0, until its ids had left `--transaction-retention`.

**Cause.** A key that an earlier run had reverted was never written again, so that a repetition could not discard a deposit.

**Fix.** With `--overwrite` such a key is a conflict: the question counts it, and its value is synced to the conflicts file before the guarded write. That also holds
if it equals the state of `--to`. Without the flag it stays, as before.

**Cost.** Repeating an interrupted `--overwrite` also reverts the later writes to the keys that were done. They are in the conflicts file.

**Test.** `TestRepeatedRevertRecordsAndOverwritesTheWritesSinceTheLastRun`.
