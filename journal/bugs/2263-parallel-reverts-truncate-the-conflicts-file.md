# 2263: Parallel runs of `revert --overwrite` removed each other's saved values

**Found by** an independent model that tested the tools. With 60 runs on one default conflicts file, up to 100 overwritten values were missing, and all runs exited with 0.

**Cause.** Each pass read the file and truncated it after the last line of an overwritten key, without a lock. That removed what another run had appended meanwhile.

**Fix.** Each pass holds a shared `flock`, and truncates only if it can first take the exclusive one.

**Cost.** While runs overlap, the file also keeps the lines of their checks.

**Test.** `TestRevertKeepsTheConflictsOfARunInProgress`.
