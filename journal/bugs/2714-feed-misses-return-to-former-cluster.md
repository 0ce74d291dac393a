# 2714: The feed misses a return to the former cluster without a restore (open)

**Found by** an independent model that tested the feed.

**Symptom.** B restored A, and the consumer entered B. B was given up, and A started again from its disks. The feed exits with 0 and lists none of A's new payments, and refuses `--source-cluster A`.

**Cause.** `hasRestoredOwnData` counts only clusters that have a restore, and `findFirstTransition` has no step back to a source.

**Not fixed, and no fix was tried.** Counting a source's later cuts would end the feed at every stop of B while A still runs after a migration, and the step that the error names would be refused.
A step back to A also needs a rule for the cut at which to enter it. If A restores B's last cut, the feed follows.

**Test.** feed `TestKnownIssueFeedMissesAReturnToTheFormerCluster`.
