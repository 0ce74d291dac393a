# An intact bare majority waited

**Found by** an independent model that tested the documented limits. After a crash just behind a segment's rename, two of three nodes did not serve in 45 s. Nodes that stopped at different times waited too.

**Cause.** The rename changes the file's change time, as a copy does. And only a peer that saw a node stop could confirm it.

**Fix.** A marker file exists during the rename, and exempts that segment while it has no frame. Exempting every empty segment was tried first, and made `TestFileLevelRollbackIsRecognized` miss a copy.

A clean stop is recorded in the repository (bug 33), and then any peer confirms the disk. A node that crashed after a peer had stopped still needs a later peer: its disk equals a volume snapshot from before its last acknowledgements. [No rule can tell them apart](../disk-and-cluster-identity.md#what-no-rule-can-decide). Trusting the records of the silent peers was rejected: they are up to 2 s old, or older during an outage of the repository, so it would lose the writes of that time. So `TestWholeClusterAndBareMajorityRestartUnaided` keeps its order of kills, and `TestLimitMajorityWaitsAfterCrashesAtDifferentTimes` has the former one.

**Cost.** One empty file for each new segment.

**Test.** rollback `TestCrashAfterTheRenameOfASegmentIsNoCopy`; membership `TestBareMajorityRestartsAfterStopsInAnyOrder`.
