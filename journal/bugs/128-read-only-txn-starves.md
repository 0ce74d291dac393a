# A read-only TXN starved behind plain writes

**Found by** an independent model that tested transactions. At a round trip of 60 ms, 15 of 15 reads got `TRYAGAIN`.

**Cause.** Each plain write passed a read hold after 50 ms, so the keys never stayed unchanged for a round trip.

**Fix.** If its keys still change after 400 ms, the holds of a read refuse the plain writes that time out on them.

**Rejected.** A longer delay would break the bound of 100 ms. Answering from retained versions needs a common instant, which the shards do not have.

**Cost.** Those writes get `TRYAGAIN`, as they do behind any other transaction.

**Test.** kv `TestPlainWritePassesAReadHoldUnlessTheReadIsStarving`.
