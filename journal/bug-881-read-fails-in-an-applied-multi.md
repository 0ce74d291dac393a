# A read fails in an applied MULTI that deletes large values

**Found by** an independent model that tested clients. 0.2.0 has no such limit, and passes.

**Symptom.** A `MULTI` had a `DEL` or `EXISTS` of 70 values of 4 MiB, and then a `GET`. All writes were applied, but the `GET` got the error of the 256 MiB limit, which a library raises for the whole `EXEC`.

**Cause.** `checkRequestLimits` counts commands, not keys, so it skips its trial.

**Open.** No fix has been run. Counting keys changes what a logged command of version 3 does, so existing logs would replay differently.

**Test.** kv `TestKnownIssueReadFailsInAnAppliedMultiThatDeletesLargeValues`.
