# A node that crashed just after a pause waited for all its peers

**Found by** the black-box check, in 1 of 40 runs. A node was frozen, two of its peers were lost, and it was killed 240 ms after it resumed. It then waited for the lost peers, which blocked `shard recover`.

**Cause.** Contacts expired during a pause of the node itself. Its first frame afterwards listed none, so no running peer could confirm the disk. With a kill within 40 ms of the resumption, 12 of 12 restarts of a real server waited, and none with the fix. A record of the copy's original was suspected at first, but the node's record matched its disk.

**Fix.** After a pause, each contact lasts for another 400 ms. That happens once until the peer is heard again, so that an overloaded node cannot keep a dead peer.

**Cost.** After a pause, the record of a peer's absence can be 400 ms later.

**Test.** multiraft `TestPausedNodeKeepsItsContactsUntilTheyCanAnswer`.
