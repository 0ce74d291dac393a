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

**Cost.** The scrub judges a virtual file by reading its keys, so it misses a damaged block there while that block is cached.

**Test.** `TestDamagedBlockOfASharedFileCostsOnlyItsGroups`. It replaces the expected failure, whose four groups all lay in the damaged block.
