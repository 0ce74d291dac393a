# Bug 13: clients resend EXEC without its WATCH

**Found by** an independent model that tested clients.

**Symptom.** After a drain, a pause or a kill, ioredis, valkey-glide, redis-py and node-redis overwrote an acknowledged write to a watched key.

**Cause.** The libraries resend `MULTI ... EXEC` after a retryable error or a broken connection, or send it by a newer slot map, and the watch is gone
by then.

**First fix.** A watched transaction gets `QUEUED` and null in place of every retryable error. The redis-py and ioredis examples bind `MULTI` to the
connection of its `WATCH`. The node-redis and valkey-glide examples refuse `WATCH`.

**Attempts, cost and limits.** It seemed that no server could fix a library that is used without the examples: on a new connection it sends exactly the bytes of a
`MULTI` that never had a `WATCH`, which must succeed. During a pause of writes, a watched `EXEC` now returns null, so its loop should back off.

The server does know which watches have lost their connection, so it could refuse the next `MULTI` of their slot. That was rejected. It cannot tell the resend from another client's `MULTI`,
which would take the refusal and let the resend pass. So it would have to refuse every unwatched `MULTI` of the slot for as long as a library may still resend, and nothing bounds that time.
A client that merely disconnects after `WATCH` would then end `MULTI` on its slot.

**Second fix.** That judgement was wrong: a refusal by user and key, for a bounded time, costs little. The shard now [recognizes such an `EXEC`](../exec-without-its-watch.md), and the examples no longer bind `MULTI` to a connection.

**Test.** frontend `TestWatchedExecGetsNullInPlaceOfARefusal`; clients `TestRedisPyResendsOnlyTransfers`, `TestIORedisResendsOnlyTransfers`.
`TestLibraryWithDefaultSettingsOverwritesNoWatchedKey` covers the default settings.
