# A cut-off majority missed the fence of a moved cluster

**Found by** an independent model that tested the membership fixes. It acknowledged writes after a restore.

**Cause.** Every move of the whole cluster changed the name of the fence.

**Fix.** Only a cluster that knows itself to be a copy changes it.

**Cost.** An undetected clone shares the fence; see bug 234.

**Test.** membership `TestMovedClusterKeepsItsFenceAndRedirectsOnlyToAddresses`.
