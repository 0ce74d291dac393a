# After `shard recover`, shards kept one replica

**Found by** an independent model that tested disk faults. The fixes of bugs 258 and 297 caused it.

**Symptom.** With five replicas and two survivors on disks that were 40% full, 4 of 8 shards stayed at one replica, although three empty nodes had joined.

**Cause.** The survivor that was not chosen must save its keys before it gets a new replica. Its first uncompressed dumps took the space, the others
were refused indefinitely, and their moves got no other target.

**Fix.**
- A dump is written as `.jsonl.gz` if such dumps of all shards would take more than an eighth of the free space. That alone left the case of a compressed dump that does not fit.
- A node reports the shards of which it keeps an unsaved replica, whatever delays the dump. The planner chooses no such node, and gives a running move another receiver.
  Without one it ends the move. Erasing the replica instead could lose the last copy of a write.

**Cost.** A compressed replica is read three times. The report's field `unsaved_shards` needs cluster version 3, because 0.2.0 refuses unknown fields.

**Tests.** `TestDumpsOfAllShardsFitWhenCompressed`, `TestRecoveredShardIsReplicatedWhileASurvivorCannotSaveItsKeys`.
