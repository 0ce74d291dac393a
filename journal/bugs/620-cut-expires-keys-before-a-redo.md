# A cut expired keys of a shard that awaited its redo

**Found by** an independent model that tested the operator's tools.

**Symptom.** A transaction had extended two keys 15 s before their expiry. After `shard recover` one was gone and the other was 1 instead of 8, and the report called the transaction completed.

**Cause.** An attempt that had started before the recovery found the new leader, and its barrier advanced the shard's clock before the redo. Only the start of an attempt checked for a recovery.

**Fix.** A member offers no shard that awaits a redo to a barrier, and a cut leaves the clock of such a shard alone.

**Test.** `TestCutLeavesTheClockOfAShardThatAwaitsItsRedo`.
