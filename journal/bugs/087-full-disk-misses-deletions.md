# A nearly full node never received the deletions that would free it

**Found by** an independent model that tested storage. All keys were deleted, and 90 s later the one nearly full node still had them. The next failure cost the majority.

**Cause.** A leader sends no entries to a nearly full follower while the others form a quorum, and such a node started no state transfer.

**Fix.** The leader tells that follower to fetch a state. The node stages one at a time in up to three quarters of its reserve. It installs changes if they are smaller than
the local records that they replace, a complete state if it is smaller than the local one, and either if the group has no quorum without this replica.
Admitting everything that fits was rejected: ordinary writes would use up the reserve before anyone deletes. In the original case, free space went from 59 to 281 MiB.

**Cost.** A nearly full node receives states that it discards, and reads each changed key. A group then waits four times as long as its attempt took, at most 5 minutes.
A shard whose new data alone exceeds the reserve still waits for space.

**Tests.** `TestNearlyFullDiskInstallsOnlyWhatFreesSpaceOrAQuorumNeeds`, `TestFullFollowerIsOfferedAStateInsteadOfEntries`.
