# Late nodes stayed out after the seeds had exchanged addresses

**Found by** a script of an independent model that tested the second fix of bug 324, which caused it.

**Cause.** The seeds had forgotten the late nodes' addresses. Those nodes had changed nothing, so they claimed none.

**Fix.** Such a node claims its address once a seed that has relocated has the same `--join` list, with the same IP addresses. The first version also counted a relocation in which the node had taken part, which reopened bug 425 for a cluster that had once moved.

**Cost.** One call to each seed every second, while a restarted node has no coordinator.

**Test.** membership `TestLateNodesRejoinSeedsThatHaveExchangedAddresses`.
