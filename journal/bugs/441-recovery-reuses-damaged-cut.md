# `shard recover` kept choosing a damaged cut

**Found by** an independent model that tested the operator's tools.

**Symptom.** With one flipped bit in the newest recovery point, the command waited for ever, also after the scrub that the manual advises.

**Cause.** The plan ignored the damaged periods, and read a FAILED snapshot as a recovery point.

**First attempt.** The plan stepped back to the newest cut without damage. An independent model showed that this lost writes, or refused, if only a
healthy shard's pack was damaged.

**Fix.** If the newest cut is damaged, the plan reads the pieces of each shard that it would load. Only a shard with a damaged piece falls back, to the
newest cut without that piece.

**Cost.** In that case each plan reads those shards, one after another.

**Tests.** membership `TestRecoverySkipsCutsThatTheScrubFoundDamaged`, `TestRecoveryLoadsAnIntactShardOfADamagedCut`.
