# A salvage copy applied a transaction whose guard had failed

**Found by** an independent model that tested the fixes of shard recovery.

**Symptom.** With the id's shard lost, the copy had the credit of a transfer that another healthy shard had refused.

**Cause.** The rule of 037-salvage-drops-healthy-write.md read only the intent's own shard, to spare a lookup the votes of all shards.

**Fix.** A refusal or a later grant on any shard aborts the intent.

**Limit.** An unanswered transaction whose other shard was never asked still counts as committed, because the copy does not have its
participants.

**Test.** `TestStagedAttemptIsCommittedByAllOfItsGrants`.
