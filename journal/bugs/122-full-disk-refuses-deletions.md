# A nearly full disk refused deletions by TXN and by expiry commands

**Found by** an independent model that tested requests, in 7 of 7 forms.

**Cause.** Only three command codes, and the actions that finish a transaction, were exempt.

**Fix.** An expiry in the past counts as a deletion. A batch of actions that only guard and delete is exempt too, and while a shard refuses writes
such actions get batches of their own. They store ids, so a shard accepts 256 KiB of them until it has taken an ordinary batch again.

**Rejected.** Proposing the deleting actions of a refused batch again could put a staged record behind its own finalization.

**Cost.** The operations of a transaction are decoded twice more.

**Test.** kv `TestExpiryInThePastNeedsNoDiskSpace`; txn `TestFullDiskAcceptsALimitedAmountOfDeletingTransactions`.
