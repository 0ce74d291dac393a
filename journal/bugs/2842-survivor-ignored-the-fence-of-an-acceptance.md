# 2842: The survivor of a recovery ignored the fence of an acceptance

**Found by** two independent models that tested the fixes of [bug 2672](2672-returning-peers-served-given-up-data.md) and of bug 2840.

**Symptom.** One of three nodes recovered the system group, and was frozen 8 to 25 minutes later. Earlier copies of the other two were accepted, and acknowledged a write.
After they stopped, the survivor served the given-up data and acknowledged a write too (4 of 4 runs). The fix of [2841](2841-acceptance-stayed-below-a-recovery-fence.md) alone extended that to the first 8 minutes, in which the accepted nodes had refused clients.

**Cause.** A coordinator obeyed only a fence that was 524,288 versions above its own. A recovery can continue 1,048,576 above the clock, and an acceptance adds only 65,536 to the clock or to that fence.

**Fix.** lease `isExcludedBy` also obeys any higher fence of an acceptance whose author the recovery has excluded, because such a node cannot continue this history.

**Rejected.** A smaller gap for all fences, or a larger step for an acceptance: each accepted disk writes above the fence of the previous one, so the accepted cluster could exclude itself.

**Cost.** An accepted clone of old disks now fences a recovered original that is silent at once, and not only from 25 minutes after the recovery.

**Not covered.** In a larger cluster, the last author can be a node that the recovery has kept. lease `TestKnownIssueAcceptanceSoonAfterARecoveryExcludesOnlyThroughALostNode` shows it.
A fenced survivor also still tells the nodes that it has excluded to exit, which they do for good, with their data kept. Real processes show that, and no test does.

**Tests.** lease `TestAcceptanceOfALostNodeExcludesTheRecoveredCluster`, which failed without the fix. [Bug 2850](2850-fences-of-successive-recoveries-are-too-close.md) has further cases, and a regression.
