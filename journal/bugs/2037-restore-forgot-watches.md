# Bug 2037: a restore forgot all watches

**Found by** an independent model that tested clients.

**Symptom.** After a restore, libraries sent `MULTI` to the new leader without its `WATCH`, and it overwrote a later write. No connection had failed.

**Cause.** Watches are records of the replaced shards, which the restore erases.

**Fix.** Before the switch, the coordinator reads a summary of the watches and digests of the fenced shards. It publishes that in the update that changes the generation, so no new
leader serves without it ([rule 4](../exec-without-its-watch.md)). It needs cluster version 5.

**Attempts.** An exact copy of all digests was not built. The new shards do not run before the switch, the old ones are erased after it, and millions of digests do not fit into the topology.

**Cost.** One more round of calls while clients get `LOADING`. Where the summary is not exact, plain `MULTI`s get `UNKNOWN` for 20 minutes.

**Test.** kv `TestRestoreKeepsWatchesAndDigests`; clients `TestRestoreKeepsWatches`.
