# A removal in a copy erased the node's original

**Found by** an independent model that tested the fixes of bugs 424 to 428. A copy had the address of a dead node of production. After `node remove` in the copy, the same node of production erased its data and exited, in 5 of 5 runs.

**Cause.** The copy told any caller with the id of a former member that it was excluded, because it has no address to compare for such a node.

**Fix.** The handshake carries the caller's fork. A former member learns of its exclusion only if it has left in that fork. The first fix compared with the current fork, so a node
that was removed before a move of the whole cluster was never told, unlike in release 0.2.0.

**Cost.** That of bug 509.

**Test.** membership `TestRemovalInACopyDoesNotRemoveTheOriginal`, `TestRemovedNodeThatMissedAMoveExits`; cluster `TestOnlyServersOfTheSameForkHistoryAreAccepted`.
