# A recovery asked for the repair of a repaired transaction

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** A start from copies listed a transaction, whose repair was confirmed and in a snapshot. The next recovery listed it in `transactions` again, and marked cuts. A second repair would apply an increment twice.

**Cause.** The stored report of a start from copies is never `is_final`, so it counted as an unfinished recovery.

**Fix.** It is unfinished only while its redo is pending.

**Test.** `TestRecoveryOmitsTheRepairedTransactionsOfAStartFromCopies`.
