# A node without `--join` stayed out after damage to its topology

**Found by** an independent model that tested the second fix of bug 324, which caused it.

**Cause.** Only the quarantined topology could show that the inviter belongs to the node's own cluster.

**Fix.** The file `last-run` shows it too, if the address and the seeds are unchanged, and the cluster has never started as a possible copy.

**Cost.** None. In any other cluster, such a node needs `--join` or `--cluster`, like an empty one.

**Test.** membership `TestNodeWithoutJoinFlagRejoinsAfterDamageToItsTopology`.
