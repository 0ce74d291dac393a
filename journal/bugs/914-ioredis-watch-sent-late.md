# The ioredis example sent WATCH after a later read

**Found by** an independent model that tested clients.

**Symptom.** Without any fault, a program that awaited `watch` and `get` together lost updates: 620 successful increments left 364. A callback of `watch` ran twice.

**Cause.** `watch` first awaited `EXISTS`, to update the slot map, and passed it all arguments.

**Fix.** `watch` hands its command to ioredis at once, and reloads the slot map only after an error. The same program then left 498 after 498 increments. It follows no redirect, because a later read could again be served first.

**Cost.** After a change of leader, `watch` can fail with `MOVED`.

**Test.** clients `TestIORedisResendsOnlyTransfers`.
