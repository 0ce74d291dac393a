# One damaged block failed every restore over a lost shard

**Found by** an independent model that tested the operator's tools.

**Symptom.** If the survivor of a lost shard had a damaged block, each `restore --replace` fenced all clients for 13 s and then failed. Only
`--safety-snapshot never` went on, and it discards the writes of the healthy shards.

**Cause.** A read error on any replica failed the whole salvage copy, and the next restore chose the same replica.

**Fix.** A node reads each such replica before it exports it, and names one that is unreadable. The coordinator then starts a new copy from
another survivor, or without the shard. The damage need not be known before. The node saves the readable keys to `replaced/`, as for any lost shard.

**Cost.** The replicas of lost shards are read twice, and each unreadable one restarts the copy.

**Test.** `TestSalvageCopyLeavesOutAnUnreadableSurvivor`.
