# A read failed in an applied MULTI that deleted large values

**Found by** an independent model that tested clients. 0.2.0 has no such limit, and passes.

**Symptom.** A `MULTI` had a `DEL` or `EXISTS` of 70 values of 4 MiB, and then a `GET`. All writes were applied, but the `GET` got the error of the 256 MiB limit, which a library raises for the whole `EXEC`. `MGET`, `MSETEX` and `COPY` had the same effect.

**Cause.** `checkRequestLimits` counts commands, not keys, so it skipped its trial.

**Fix.** The proposer counts the keys. If a read of a request that writes can come after 64 loads, it appends `EXISTS` operations without keys until the existing rule starts the trial, and drops their replies. The request is then refused as a whole, or has no such error. A trial stops loading at the limit, also inside one command.

**Rejected.** Counting keys in the state machine, or answering the read, changes how existing logs replay, because a read can advance the clock. A new flag would stop replicas of earlier builds of cluster version 3.

**Cost.** Such a `MULTI` runs twice, and its log entry grows by up to 512 bytes. 0.2.0 applied it at any size.

**Test.** kv `TestReadNeverFailsAtTheLoadLimitInAnAppliedMulti`, `TestServiceTriesAMultiWithManyKeysAndHidesItsPadding` and `TestLoggedMultiWithoutPaddingIsStillApplied`.
