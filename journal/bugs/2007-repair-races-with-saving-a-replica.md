# A repair raced with the saving of a replaced replica

**Found by** an independent model that tested upgrades.

**Symptom.** Nodes that returned together after a restore panicked while they saved the last copy of a shard.

**Cause.** Halting a replica marks it as damaged, so a peer repaired it. The apply worker then reset the group's only batch, and returned its memtable to the pool of all shards, while the dump used it. By the code, a write or a sort of the dump could have reached the batch of a live shard; only the panic was observed.

**Fix.** `HaltReplica` holds the replica's lifecycle lock until the dump has ended, so no state is installed meanwhile.

**Tests.** multiraft `TestHaltedReplicaIsRepairedOnlyAfterItsStateWasRead`.

**Limits and alternatives.** A private batch alone would have let the repair replace the state in the middle of the dump.
