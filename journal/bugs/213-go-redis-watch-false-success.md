# Bug 213: go-redis Watch succeeds without running

**Found by** an independent model that tested clients.

**Symptom.** 15 to 37 of about 15,000 calls in 8 kills returned nil for a transaction that was never sent.

**Cause.** go-redis clears the error if its last attempt's `WATCH` gets `MOVED`.

**Fix.** A hook of the documented client turns that reply into `TxFailedErr`, and reloads the slot map.

**Test.** clients `TestGoRedisResendsOnlyTransfers`.
