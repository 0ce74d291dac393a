# A watched transaction of valkey-go got `CROSSSLOT`

**Found by** an independent model that tested clients. No fault was needed.

**Symptom.** After a function of `client.Dedicated` had returned between `WATCH` and `EXEC`, the next transaction got `CROSSSLOT`, 20 times of 20. Nothing was applied.

**Cause.** valkey-go returns the connection to its pool with the watch. The next `EXEC` then has watched keys in two shards, which no shard can check atomically.

**Fix.** The example has `watchWithValkeyGo`, which ends the watch or closes the connection.
Its first version took the `QUEUED` of an unfinished `MULTI` for success, as a model that read it noticed.

**Rejected.** Null instead of the error would make a transaction that really watches two shards repeat for ever, as in bug 229.

**Cost.** One more round trip for each watched transaction.

**Test.** clients `TestValkeyGoLeavesNoWatchOnAPooledConnection`.
