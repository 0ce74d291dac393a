# Bug 93: clients never leave a node that is cut off

**Found by** an independent model that tested clients.

**Symptom.** redis-py and node-redis resent to it for the whole partition.

**Cause.** The node judged majorities by a topology that it could no longer update, answered `TRYAGAIN`, and listed itself for every slot.

**Fix.** It also requires that it reaches the replicas. It answers `CLUSTERDOWN`, also to requests for the slot map once it reaches no majority at
all.

**Attempts, cost and limits.** That was enough for redis-py. node-redis still stayed, so its example replaces the client after `CLUSTERDOWN`.

**Test.** frontend `TestCutOffNodeSendsClientsToOtherNodesAndCountsItsSlotsAsFailed`.
