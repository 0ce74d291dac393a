# A read-only TXN returned a key that was past due

**Found by** an independent model that tested transactions, in about 7% of reads just after the expiry.

**Cause.** The read proposed the expiry, but resumed at the next tick, or at a resend, whether or not the entry was applied.

**Fix.** It resumes when the entry is applied, or when a barrier holds.

**Cost.** Such a read waits for one entry, as `GET` does.

**Test.** txn `TestReadOnlyTransactionWaitsForTheExpiryOfADueKey`.
