# A refused WATCH made the ioredis example forget an earlier one

**Found by** an independent model that tested clients.

**Symptom.** After a drain, a second `watch` got `MOVED` and succeeded when sent again. `EXEC` then overwrote a change of the first key.

**Cause.** The example cleared the connection of its watches before each `WATCH`, and restored it only after a success.

**Fix.** It keeps the connection of every watch that has not failed, and `multi` throws `TRYAGAIN` unless they are the same. Sending every watch to the first connection was rejected: a retry would get `MOVED` forever.

**Cost.** The application repeats that transaction.

**Test.** clients `TestIORedisResendsOnlyTransfers`.
