# 2370: Restarted shards served just before their checksum round if the repository was unreachable

**Found by** an independent model that tested the fix of [bug 2290](2290-start-comparison-stops-large-clusters.md), which caused it. It started all nodes from volume snapshots of different instants while the repository was stopped.

**Symptom.** A read-only transaction returned half a transfer. Transfers with `SET` stayed partial, because the redo overwrites no key on a shard that may have served.

**Cause.** A node's first report follows its first lease, which waits 5 s for an unreachable repository. The round needs those reports, and the shard's timeout of 5 s ran meanwhile.

**Fix.** The timeout counts from the later of the election and the node's first lease. A node serves no client before that lease.

**Cost.** While both the repository and a shard are down, a restarted shard serves up to 5 s later.

**Test.** `TestStartWaitCountsFromARecentElection` checks the rule. No test restarts real processes with an unreachable repository for it.
