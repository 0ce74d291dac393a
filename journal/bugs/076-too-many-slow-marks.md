# 76: more than a third of the nodes stayed marked slow

Found by two independent models that tested overload and limits. After the coordinator changed, two of three nodes were marked.

**Cause.** The list of marks was in the memory of one coordinator term, and marking the coordinator ends its term.

**Fix.** The marks are counted in the topology, in the update that adds one. [73](073-stale-slow-marks.md) describes the mechanism.
A restore test that chose whichever member still led shards now waits for a fixed one.

**Test.** `TestAtMostAThirdOfTheNodesAreMarkedSlow`, which moved to package `cluster` and now starts with an inherited mark.
