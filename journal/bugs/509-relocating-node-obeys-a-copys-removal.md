# A relocating node erased its data after a removal in a copy

**Found by** an independent model that tested the fix of bug 429. Five volume clones ran as a cluster, one at the address of a lost seed of production, and removed nodes 4 and 5.
Those two nodes of production then rebooted before the other seeds, at new addresses or with an edited `--join`. They erased their log and engine, and shards lost their majority.

**Cause.** A relocating node adopted the topology of whatever cluster answered at a seed's address. Only calls by node id were checked.

**Fix.** A node obeys a removal only if it happened in the [fork](../disk-and-cluster-identity.md#which-fork-may-a-node-follow) that its own disk has. The topology
records the fork of each removal. Each call by address that reveals the caller's address or fetches a topology now follows the check of bug 425.

Leaving out only the hand-over marker was rejected: the node would still mark itself as removed, and never start again.

**Cost.** A node that was down during a fork, and was removed afterwards, keeps its data. It exits only if its `--join` names a new address of the cluster.

**Test.** membership `TestRebootedNodeIgnoresItsRemovalInAClone`, whose three cases all erased the log before.
