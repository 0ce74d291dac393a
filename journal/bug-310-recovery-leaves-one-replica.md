# After `shard recover`, shards kept one replica (partly fixed)

**Found by** an independent model that tested disk faults. The fixes of bugs 258 and 297 caused it.

**Symptom.** With five replicas and two survivors on disks that were 40% full, 4 of 8 shards stayed at one replica, although three empty nodes had joined.

**Cause.** The survivor that was not chosen must save its keys before it gets a new replica. Its first uncompressed dumps took the space, the others
were refused indefinitely, and their moves got no other target.

**Fix.** A dump is written as `.jsonl.gz` if such dumps of all shards would take more than an eighth of the free space. The original case now passes.

**Cost.** Such a replica is read three times and compressed twice.

**Still open.** A compressed dump that does not fit blocks the move in the same way, until the operator frees space. The move needs another target,
which was not attempted. Erasing the replica instead could lose the last copy of a write.

**Test.** `TestDumpsOfAllShardsFitWhenCompressed`. `TestKnownIssueIncompressibleDumpBlocksTheNewReplica` shows the refusal, not the blocked move.
