# The ioredis and valkey-go examples repeated a refused command behind later ones

**Found by** an independent model that tested clients. After a pause or a drain, two `SET`s of one key that ioredis had sent together took effect in reverse order, in about 50 of 16,000 pairs. A `GET` of valkey-go returned a write that was pipelined behind it.

**Cause.** ioredis resends each single command after `TRYAGAIN`, and valkey-go each read.

**Fix.** The ioredis example follows only `MOVED`, and the valkey-go example sets `DisableRetry`. valkey-go also redirects an `EXEC` without its `MULTI`. That applies nothing and returns an error, which the page now explains.

**Cost.** Programs see `TRYAGAIN` and `CLUSTERDOWN`, and must repeat the command.

**Test.** clients `TestIORedisResendsOnlyTransfers`, `TestValkeyGoDoesNotRepeatAReadBehindALaterWrite`.
