# Pages that disagreed about disks

**Found by** a model that listed the promises of the documents.

**Writes beside a nearly full disk.** One page said that writes to the node's shards are refused, and another that they are refused only without a majority that has space.
The second is the stronger, and is what the code does: `TestFullFollowerIsOfferedAStateInsteadOfEntries`. The first page was corrected.

**What a damaged block costs.** The guarantees said one replica, and the storage page several, above 256 replicas a node. This stays open, and the guarantees now name the limit.

- For existing files no fix is possible. One block, and always the index, holds data of several replicas under one checksum.
- For new files one is: a file for each group. It was tried. A flush of 4,096 groups with one key each took 5.5 to 8.5 s instead of 0.8 to 1.9 s, in three runs each on a busy machine, and wrote 4,096 files instead of 264.
  That was not adopted: it would stall writes and shorten the change logs in plain use, to spare copies after a rare fault.
- All replicas of such a file are repaired, and the node keeps running: [bug-088](088-shared-file-damage.md).

**Test.** `TestLimitDamagedSharedBlockCostsSeveralGroups`.
