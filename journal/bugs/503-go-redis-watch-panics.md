# Every watched transaction of the go-redis example panicked

**Found by** an independent model that tested clients. No fault was needed.

**Cause.** The hook of bug 20 wrapped `MULTI`, whose concrete type go-redis asserts. Its test called `Watch` with an empty function.

**Fix.** The hook leaves `MULTI` unwrapped. One wrapped command is enough to stop a resend.

**Cost.** None. `MULTI` is never the only command of a pipeline.

**Test.** clients `TestGoRedisRunsAWatchedTransaction`.
