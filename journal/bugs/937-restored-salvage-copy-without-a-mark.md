# A restored salvage copy gave no warning and no mark

**Found by** an independent model that tested `shard recover` and restores.

**Symptom.** A salvage copy had half of a transfer. If 0.2.0 had written it, or it was restored before `upgrade finalize`, the restore printed no warning, and later snapshots had no mark.

**Cause.** Neither a manifest of 0.2.0 nor a restore plan before cluster version 3 has the field.

**Fix.** The id of a salvage copy counts as the mark, for its readers, a restore and `upgrade finalize`.

**Cost.** A salvage copy whose shards all regained their majority counts as marked too. A restore of a salvage copy that runs during `upgrade finalize` warns, but sets no mark.

**Test.** `TestRestoreBeforeFinalizeOfACutWithUnknownFindingsNeedsARepair`.
