# Keys expired by the standby's clock just after its copy

**Symptom.** Found by the whole-node simulation. A cut of the standby lacked due keys that its source cut had.

**Cause.** Only `StandbyFence` stopped the clock of a shard, and it follows the end of the copy.

**Fix.** The fence with which a copy starts stops the clock too.

**Test.** `TestCopyOfStandbyExpiresNothingBeforeItsFence`.
