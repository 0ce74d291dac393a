# One lost manifest blocked `shard recover`

**Found by** an independent model that tested the fixes of shard recovery.

**Symptom.** With the newest manifest damaged or missing, and a shard without a replica, every form of the command refused.

**Cause.** The selection rightly does not fall back past a damaged manifest, and the scrub that would mark it needs a coordinator.

**Fix.** The newest statement has a copy of that manifest, which the plan and the loader now use.

**Test.** `TestRecoveryLoadsTheNewestCutWithoutItsManifest`.
