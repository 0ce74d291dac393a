# The salvage copy omitted a reachable shard

**Found by** an independent model that tested the documented limits.

**Symptom.** One closed connection to the only survivor of a shard left its 100 keys out of the salvage copy, and the restore erased them.

**Cause.** `locateReplicas` dropped errors, and was repeated only for fenced shards.

**Fix.** It is repeated while a node that is up, and has a replica of an unavailable shard, does not answer. After 10 s the restore fails.
Such a node is also asked while it is marked as down, because it may just have returned.

**Cost.** A silent node of an unavailable shard adds the 3 s timeout of a call to the fence.

**Test.** `TestSalvageWaitsForASurvivorThatIsUp`.
