# Slow marks kept a cluster overloaded after the cause had ended

**Found by** the model that measured bug 74. 18 packet-limited nodes took four times their load for 70 s. Payments still failed 44 s later, with one node at its cap and the others at half of it.

**Cause.** A saturated node was blamed for three aborts and marked. Its leaderships, and often the coordinator's role, went to its two followers, which were saturated by that and
marked in turn. One node led 90 shards instead of 30. Each mark that ended was followed by another in the same replica set.

**Fix.** While the coordinator's node refuses transactions because of a congested network, a delay causes a mark only 45 s after the last one. That mark includes a search for all
slow nodes, so that several do not wait one interval each, and it does not triple.

**Result.** With 24 nodes and an overload of 80 s, the load was served again after 18 s in two runs. Before, it took 32 s and over 36 s. The new build also had the
[drains](071-collapse-after-burst.md#snapshots-during-a-backlog), and the two were not measured apart.

**Cost.** In an overloaded network, a second slow node keeps its leaderships, and can prevent snapshots, for up to 45 s. An overload by plain writes alone, or of the CPU, is not recognized.

**Test.** `TestOverloadedNetworkMarksNoFollowerWhileItCarriesTheBacklogOfAMark` checks the rule. The cascade itself needs packet limits, and has no test in the repository.
