# An idle shard skipped its checkpoints

**Found by** an independent model that tested the repository.

**Symptom.** A cut after `earliest_checkpoint_time` was restored from the repository, if a shard had no write between a cut and the upload of its next base.

**Cause.** No case of `extendPreviousChain` covered a later upload at exactly the index of the previous cut.

**Fix.** That base continues the chain if the term is the same too. The catalog identifies the end of a chain in the same way.

**Test.** `TestDeltaCrossesABaseAtTheEndOfThePreviousCutOnlyThroughAuthenticPoints`.
