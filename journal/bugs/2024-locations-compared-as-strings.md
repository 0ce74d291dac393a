# 2024: Another spelling of the repository counted as another repository

**Found by.** independent models that tested recovery and restores.

**Effect.** A restore used no checkpoint, and the next report of `shard recover` dropped the transactions to repair.

**Fix.** Checkpoints, the report, the notices of a move and a repeated `init` use `IsSameLocation`. The catalog and the topology still compare strings, because a new spelling can be a new endpoint that they must store.

**Test.** `TestRestoreUnderAnAliasOfTheRepositoryContinuesTheReport`, and `TestRestoreUsesCheckpointsUnderAnAliasOfTheRepository`.
