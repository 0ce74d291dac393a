# A shard that was loaded from a cut kept the fence of that cut

**Symptom.** A restore failed after its safety snapshot, and a shard was then lost before the next cut. After `shard recover`, the shard answered `LOADING` for good.

**Cause.** The safety snapshot has fenced headers, and the recovery loaded them as they were. A node ends the fence of a failed restore once for each group, and the receiving node had done so before.
A cut of another instance of the cluster can also have a fence epoch above this one's restore ids, which would make later fences fail.

**Fix.** Loading a shard clears its fence and its fence epoch. No restore can be running then.

**Test.** `TestShardThatIsLoadedFromAFencedCutServes`, which fails without the fix, and `TestLoadedHeaderLosesOnlyItsFenceAndFenceEpoch`.
