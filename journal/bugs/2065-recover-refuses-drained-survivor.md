# 2065: `shard recover` refused a drained survivor

**Found by** an independent model that tested shard recovery.

**Symptom.** If the only survivor was drained and lacked a shard, the command found no node to load the cut, and `node undrain` needed the lost coordinator.
If it had all shards, the system group stayed at two voters after two nodes were added.

**Cause.** Both the plan and the size of the system group counted only active nodes.

**Fix.** A drained node loads cuts if no active one responds. A voter that is drained of leaders counts towards the size of the system group.

**Tests.** `TestDrainedSurvivorLoadsACutIfNoOtherNodeCan`, `TestSystemGroupGrowsBesideAVoterThatIsDrainedOfLeaders`.
