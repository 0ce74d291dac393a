# 2692: A damaged sole replica that still served failed every restore

**Found by** the author of the fix of [bug 2531](2531-dump-of-a-damaged-replica-omits-intact-keys.md), once, and then reproduced.

**Symptom.** One shard was lost, and the only replica of another had a damaged block that no write had read. Four of four restores failed in the salvage copy with a checksum error.

**Cause.** Only a write halts a damaged replica, and only a peer takes over its leadership. Each restore thus counted the shard as intact, and had to copy all of it.

**Fix.** After a salvage export has met damage, the node reads each sole voter that it leads, and halts the damaged ones. That restore still fails, and says to run it again.
The next one counts those shards as lost, so their nodes dump them before the erasure.

**Rejected.** Leaving the shard out of the first restore's copy. Its node would erase it without a dump, because the restore's record does not list it as lost.

**Cost.** Those shards are unavailable between the two restores. A leader that has peers is not halted, so a shard whose live replicas are all damaged was not covered, nor tested.

**Tests.** restore `TestRepeatedRestoreDumpsADamagedSoleReplicaThatStillServed`.
