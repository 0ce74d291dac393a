# Bug 2041: watches refused requests without any fault

**Found by** independent models that tested clients and checked histories.

**Symptom.** Plain `MULTI`s were refused beside a watcher that took 200 ms, and for 20 minutes after a shard had moved. Clients with one connection for each request filled a shard's table of watches.

**Cause.** An `EXEC` waited only 50 ms, because it blocked its connection's reader. A former leader dropped `UNWATCH`. A finished watch stayed in the table for a minute.

**Fix.** The `EXEC` is deferred for up to 1 s, which delays only later commands on its keys. A former leader forwards the end of each watch. Digests are records outside the table, with cluster version 5.

**Cost.** The wait can exceed the 100 ms of other writes.

**Test.** kv `TestExecWithoutItsWatchOverwritesNothing`, `TestExecRunsAtMostOnce`, `TestWatchesOfClosedConnectionsDoNotFillTheTable`; frontend `TestExecThatWaitsForAWatchDelaysOnlyItsKeys`; clients `TestFormerLeaderForwardsTheEndOfAWatch`.
