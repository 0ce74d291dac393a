# 2056: `status --check` passed while shards refused clients, or just after a failure

**Found by** an independent model that tested node identity.

**Symptom.** After a start from copies, the check passed up to 1.9 s before the shards served. It also passed for 0.8 s after a node had frozen, so stopping another cost the majority.

**Cause.** The status ignored a pending redo and its checksum round, and only summarized the nodes' last reports.

**Fix.** Such shards count as `unchecked_shard_count`. `--check` uses a new route, on which the coordinator probes each node that has a replica.

**Wrong guess.** The command first fell back to the old route after a 404. A coordinator of 0.3.0 answers a forwarded request with 503, so the check failed during a rolling upgrade.
It now uses the new route only if every node supports it.

**What stays.** A late redo makes all shards refuse clients, because the total does not say which are partial (bug 2008).

**Tests.** `TestShardIsUncheckedDuringItsRedoAndItsChecksumRound`, `TestCheckFailsAtOnceAfterANodeHasFrozen`, `TestCheckProbesTheNodesOnlyIfEveryReleaseHasThatRoute`.
