# Damage to a shared sstable quarantined the node

**Found by** an independent model that tested storage. With 600 replicas a node, one flipped bit on each of two nodes stopped a cluster of three.

**Cause.** Pebble reads an existing file when an ingested one lies strictly inside it. The range tombstone that ends a repair did, so the installation
failed with `ErrCorrupt`. `DropGroup` had the same fault. So did a start, for an unused keyspace inside the damaged file, because no label names it.

**Fix.** The tombstone's file gets a second range, which no key can have, at the end of the damaged file. Pebble then decides by the bounds alone, and the deletion stays atomic with the
installation. Leaving the old keyspace to the later excision, as was suggested, would have revived a dropped group after a restart.
A start skips unlabelled keyspaces of a shared file. An installation that still meets damage costs only its replica.

**Test.** `TestGroupsInsideADamagedSharedFileAreReplacedAndDropped`.

## Repairing only the replicas of the damaged block

Pebble reports the bounds of a damaged file, not of the block. The engine now reads each group's part of that file, and marks only the groups whose read fails.
After their repair it excises their keyspaces, which leaves the rest as virtual files. If no read fails, or the excision or a flush needs the block, all groups of the file
are repaired as before. That covers an index, a filter and a block that is still cached. A block can also hold several small groups, and then costs all of them.

**Cost.** The scrub must check a virtual file without its excised part: [bug 660](660-scrub-of-excised-file.md).

**Test.** `TestDamagedBlockOfASharedFileCostsOnlyItsGroups`.

## What stays open

No fix is possible for an existing file. One checksum covers a block, so after a mismatch no byte of it is trustworthy, and every group with a key in it has lost that key.
The index of a small file is one such block for all its groups. For new files only a file for each group helps, which was [tried and rejected](132-disks.md).

**Test.** `TestLimitDamagedSharedBlockCostsSeveralGroups`.
