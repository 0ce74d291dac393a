# Attempts stayed staged after `shard recover`

**Found by** an independent model that tested the documented limits.

**Symptom.** Whole transactions were listed as forgotten, later snapshots lacked their ids, and after a restore their resends were applied
twice.

**Cause.** A home decides an attempt when a participant asks about its vote. Those had been released before the loss.

**Fix.** Before the report is final, each re-formed home scans its ids and decides every staged attempt from before the recovery. Deciding
only the listed suspects would miss those beyond the list's limit.

**Cost.** One scan of the ids of each re-formed shard. The report waits for the shards of those attempts.

**Test.** `TestReformedHomeDecidesAnAttemptWhoseVotesAreReleased`.
