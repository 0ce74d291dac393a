# A damaged file of a dropped replica quarantined the node

**Found by** an independent model that tested disk faults. After a restore, one flipped bit on each of two nodes left 0 of 100 keys readable.

**Cause.** The tombstone of a dropped keyspace has its own file, and the keyspace has no label. Open could not tell it from a live group whose label was lost.

**Fix.** A deletion leaves an empty marker file beside the labels. Open excises a damaged keyspace that has a marker and no label. Ignoring every
unlabelled keyspace was rejected, because that could erase a last copy.

**Cost.** One inode for each dropped replica, until the first start after its files are compacted. 0.2.0 ignores the markers, and replicas that it dropped have none.

**Test.** `TestDamagedFileOfADroppedGroupIsDeleted`.
