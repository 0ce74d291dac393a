# A drill server joined production

**Found by** an independent model that tested the documented limits. An empty server without `--join`, at the address of the only seed, joined production, and its restore rolled production back.

**Cause.** It counted as its own seed, so its list equalled production's. The guard in `init` was only in memory.

**Fix.** A server that names no cluster by `--join`, `--cluster` or quarantined state joins only the cluster that `init` forms with it. The guard in `init` follows from the flags and the topology.

**Cost.** A wiped seed without `--join` needs `--cluster` to return. A server with production's exact `--join` list still joins it, as documented.

**Test.** membership `TestServerWithoutJoinFlagFollowsNoInvitation`.
