# `shard recover` kept choosing a damaged cut

**Found by** an independent model that tested the operator's tools.

**Symptom.** With one flipped bit in the newest recovery point, the command waited for ever, also after the scrub that the manual advises.

**Cause.** The plan ignored the damaged periods, and read a FAILED snapshot as a recovery point.

**Fix.** It steps back to the newest cut that is neither.

**Test.** membership `TestRecoverySkipsCutsThatTheScrubFoundDamaged`.
