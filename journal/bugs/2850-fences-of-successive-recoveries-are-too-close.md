# 2850: The fences of successive recoveries and acceptances are too close (open)

**Found by** an independent model that tested the fixes of [2842](2842-survivor-ignored-the-fence-of-an-acceptance.md) and [2843](2843-acceptance-beside-a-running-survivor.md). Each case showed in 2 of 2 runs of three nodes.

**Symptom.**

1. Node 3 recovered the system group and died. Node 2 recovered it too, acknowledged writes and stopped. Node 3 returned, acknowledged writes and took a snapshot. Release 0.3.0 does the same. With 9 minutes between the recoveries and no earlier restart, it was fenced.
2. The excluded nodes were accepted, which fenced the survivor. The survivor was then accepted too, and both sides acknowledged writes, even at the same time.
3. After a full restart, the first survivor changed its repository, changed back and was destroyed. A second recovery succeeded, but refused all clients until its disk was accepted. This is a regression of 2842, whose fix stays because that bug lost writes.

**Cause.** A fence excludes a history only if it is 524,288 versions ahead, or has no failure time and a lost author.

1. reform `EditTopology` ignores the repository's fence, so the two recoveries were 46,000 versions apart, or equal after a restart.
2. identity `compareWithFence` lacks the rule for a lost author, but `loadAbandonedVersion` still raises the version above that fence.
3. A coordinator's fence has no failure time either if no node is down, so lease `isExcludedBy` takes it for that of an acceptance.

**Not fixed, and no fix was tried.** Obeying every higher fence of a lost node would not decide equal versions, and would widen the third case.
A recovery has to continue above the repository's fence, and a fence has to name the history that it ends, which needs a new format. The windows in the README are computed from the gaps.

**Tests.** lease `TestKnownIssueSecondRecoveryDoesNotExcludeTheFirstSurvivor` and `TestKnownIssueFenceOfTheFirstSurvivorExcludesASecondRecovery`; identity `TestKnownIssueAcceptedSurvivorIsNotBehindTheFenceOfALostNode`.
They write the fences themselves.
