# Reads returned a due key just after a transaction on it

**Found by** an independent model that tested the core. 0.2.0 has the fault too.

**Symptom.** After an acknowledged cross-shard `TXN`, reads returned its key at least 40 ms past the expiry: `PREFIXSCAN` up to 31 times of 50, `GET` 15 and a read-only `TXN` 13.

**Cause.** A key does not expire while it has an intent, and a known outcome is logged up to 100 ms later. A read of a due key therefore logs the outcome first. That missed two cases:

- The view raises such a key's expiry above the replicated clock. If another write had just advanced that clock to the present, the key did not look due.
- `PREFIXSCAN` logged the outcomes of only its first page. Without those keys, the page extended to further due keys.

**Fix.** The view counts the expiries that it raises, and such a key is due. A `PREFIXSCAN` that meets a due key logs the known outcomes of its whole prefix.

**Rejected.** Repeating the scan until no key is due would not end under an undecided intent.

**Cost.** Those reads wait for a log entry, like other reads of a due key.

**Tests.** kv `TestDueKeyUnderACommittedIntentIsGoneWhenTheClockIsCurrent`, `TestPrefixScanReturnsNoDueKeyUnderACommittedIntent`. Both fail without the fix. The finder's script now has no such reply in 300 reads.
