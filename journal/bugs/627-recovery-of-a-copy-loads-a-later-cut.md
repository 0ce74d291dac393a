# `shard recover` in a cluster of old copies loaded a later cut

**Found by** an independent model that tested the fix of bug 403.

**Symptom.** A cluster started from copies of all its disks, of which some were lost. The lost shards were loaded from a cut that the original had taken after the copies. About 200 transfers were half applied, and under 20 were listed.

**Cause.** The plan compared a cut only with the survivors of the lost shards. Nothing checked that the healthy shards had everything in it.

**Fix.** If a healthy shard's log ends before its position in the cut, the plan uses the cut only for shards without an intact replica, and then reports `unlisted_until`. It first collects the logs again, because the cut may be newer than the first ones.

That missed a copy in which every healthy shard had logged more than the original, as the same tester found. Its survivors have later terms and are preferred anyway, but a shard without one was loaded without a warning.
The search now also compares the term of each healthy shard's entry at its position in the cut. It cannot if every one has compacted that entry.

**Test.** `TestPlanPrefersSurvivorsToACutThatHealthyShardsLack`, `TestSearchFindsAHealthyShardThatHasReplacedAnEntryOfTheCut`.
