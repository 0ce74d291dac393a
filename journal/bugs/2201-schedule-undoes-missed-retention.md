# 2201: A change of schedule undid a retention that the survivor had missed

**Found by** an independent model that tested recovery. Since the fix of bug 2012, it deleted snapshots.

**Symptom.** After `shard recover --ignore-repository`, `snapshot schedule` made an outdated `--keep-last` override the acknowledged one.

**Cause.** Schedule and retention share one change time.

**Fix.** Both refuse changes until the re-formed group has read the repository. Separate times would have needed a new format, and one for each field.

**Cost.** The operator has to repeat the command later.

**Test.** `TestRecoveryThatIgnoresTheRepositoryKeepsTheLaterSnapshot/outage`.
