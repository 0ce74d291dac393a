# Bug 21: a redis-py pipeline reverses two writes

**Found by** an independent model that tested clients.

**Symptom.** `SET state pending` and a `TXN` that set `paid` both succeeded, and the key was `pending`.

**Cause.** The first write was refused and the second applied. The library then resent the first.

**Fix.** The rule of bug 15 refuses the later command. The redis-py and ioredis examples no longer resend single commands of a pipeline.

**Attempts, cost and limits.** The rule first exempted reads, until a tester showed `INCR a`, `GET a` returning 1 and null. ioredis was believed safe
from reading, and its test showed otherwise. The server cannot refuse a write that is already in the log, or one that arrives after the refusal was
sent, so the client settings are needed too. With them, a pipeline reports `MOVED` to the application.

**Test.** frontend `TestCommandsBehindAFailedWriteOfTheirKeyAreRefused`; clients `TestRedisPyResendsOnlyTransfers`, `TestIORedisResendsOnlyTransfers`.

A second tester showed that the rule missed a refused `MULTI`, and ended after one socket read. Reads of up to 1 MiB that leave input behind
now count as one (`TestRedirectedWriteOrMultiRefusesItsKeyThroughoutALongPipeline`).
