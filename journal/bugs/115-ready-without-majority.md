# `/readyz` passed on a node that could serve nothing

**Found by** an independent model that tested access and monitoring. It returned 200 for 30 s after two of three nodes were killed.

**Cause.** It checked only that each replica had once found a leader.

**Fix.** It needs a lease, and a reachable leader for each local shard, or a majority where the node leads.

**Cost.** It fails during an election.

**Test.** membership `TestNodeWithoutAMajorityIsNotReady`.
