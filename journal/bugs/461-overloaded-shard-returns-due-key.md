# An overloaded shard returned expired keys

**Found by** an independent model that tested the core. While a shard refused writes, 21 to 30 of 100 `GET`s returned a key 250 to 360 ms after its expiry. 0.2.0 does that too.

**Cause.** A read of a due key first logs the shard's time. If that proposal failed, the read continued as it does during a barrier, and returned the key. `PREFIXSCAN`
and a read-only `TXN` did the same.

**Fix.** The read gets `TRYAGAIN`, and a read-only `TXN` repeats it. Returning null instead could make the key reappear under the next leader.

**Cost.** An overloaded shard refuses reads of its due keys. Other reads continue.

**Tests.** kv `TestReadOfADueKeyIsRefusedIfItsExpiryCannotBeLogged`; txn `TestReadOnlyTransactionReturnsNoDueKeyWhileProposalsAreRefused`.
