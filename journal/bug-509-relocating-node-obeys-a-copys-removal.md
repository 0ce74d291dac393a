# A relocating node erases its data after a removal in a copy

**Found by** an independent model that tested the fix of bug 429. Five volume clones ran as a cluster, one at the address of a lost seed of production, and removed nodes 4 and 5.
Those two nodes of production then rebooted before the other seeds, at new addresses or with an edited `--join`. They erased their log and engine, and shards lost their majority.

**Cause.** By reading, a relocating node trusts whatever cluster answers at its seed addresses, including its hand-over.

**Open.** No fix was tried. `markAsRemoved` could leave out the hand-over marker while the node is relocating, which would keep the data.

**Test.** membership `TestKnownIssueRebootedNodeWithAnEditedListFollowsACloneAtItsSeedAddress` shows the cause, but not the erasure.
