# A fallback to before a cut that an older recovery had loaded was not reported

**Found by** a model that followed an untried lead on `shard recover`.

**Symptom.** A recovery loaded a shard from a snapshot, and the cluster then started from copies. A second shard was lost, and loaded from an older snapshot because its part of the first was damaged.
A transaction between the two snapshots was partial, the report was empty, and the next snapshot had no mark.

**Cause.** A loaded shard has no evidence of the transactions in its cut. The check of bug 402 knew only the cuts in the previous report, and ignored a shard that was re-formed again from a survivor.

**Fix.** Reports pass on the time of each shard's last loaded cut in `earlier_cut_times`, from cluster version 3 on. The transaction stays partial, and the report has `unlisted_until`.

**Test.** `TestFallbackToBeforeACutThatAnOlderRecoveryLoadedIsMarked`, `TestLoadedCutCountsUntilItsShardIsLoadedAgain`.
