# A salvage copy took shards that awaited their redo for complete

**Found by** the model that fixed bugs 620 to 624, from a lead of an earlier tester.

**Symptom.** A restore fenced such shards through their logs, and counted none as stale. The reader of the copy would then drop an acknowledged intent of a healthy shard whose record or other vote they had lost, as in bug 37.

**Cause.** The fence did not check for a pending redo, although the plan did.

**Fix.** Such a shard refuses the fence, and so stays a shard without a majority until its redo has ended.

**Test.** `TestShardsThatAwaitTheirRedoAreStaleInASalvageCopy`.
