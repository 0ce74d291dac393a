# A restore placed majorities on drained nodes

**Found by** an independent model that tested the operator's tools.

**Symptom.** Two nodes were drained during staging, and stopped after the restore. Two of ten shards were unavailable.

**Cause.** The layout is chosen during planning, and the switch checked only that nodes respond.

**Fix.** Drained nodes do not count toward the majority of a new shard. The check also runs before the fence, where a failure keeps the
staged shards for a repetition.

**Test.** `TestRestoreGivesNoMajorityToNodesThatWereDrainedDuringStaging`.
