# The client examples resent writes that had been applied

**Found by** an independent model that tested clients. In 7 kills, 12 applied `SET IFEQ` returned null, so a compare-and-set loop ran twice. The page called that command safe.

**Cause.** go-redis, redis-py and ioredis resend a single command after a broken connection, and ioredis a whole pipeline. The fix of bug 20 covered only refusals in pipelines.

**Fix.** The examples return that error.

**Cost.** A read also fails on a broken connection, and the program must repeat it.

**Test.** clients `TestGoRedisDoesNotResendAWriteWhoseReplyWasLost`, `TestRedisPyResendsOnlyTransfers`, `TestIORedisResendsOnlyTransfers`.
