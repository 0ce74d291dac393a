# A removed node's erased files returned after a power loss

**Found by** an independent model that tested power loss. The values were in the directory again.

**Cause.** Neither the marker nor the deletions were synced.

**Fix.** Both are synced before the exit, and an error fails the process.

**Cost.** None.

**Test.** durability `TestErasureOfARemovedNodeSurvivesAPowerLoss` (root).
