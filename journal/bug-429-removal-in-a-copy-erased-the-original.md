# A removal in a copy erased the node's original

**Found by** an independent model that tested the fixes of bugs 424 to 428. A copy had the address of a dead node of production. After `node remove` in the copy, the same node of production erased its data and exited, in 5 of 5 runs.

**Cause.** The copy told any caller with the id of a former member that it was excluded, because it has no address to compare for such a node.

**Fix.** The handshake carries the time of the cluster's last start as a possible copy. A former member learns of its exclusion only if that time is equal.

**Cost.** A node that missed such a start, and was then removed, is refused but does not erase its data.

**Test.** membership `TestRemovalInACopyDoesNotRemoveTheOriginal`, and for the cost cluster `TestKnownIssueRemovedNodeThatMissedAMoveIsNotTold`.
