# EXEC ran after a TXN had set and deleted its watched key

**Found by** an independent model that checked recorded histories.

**Cause.** The operations fold into one deletion, which broke watches only if the key was stored.

**Fix.** From command version 3, a deletion always breaks watches. Operations that never make a missing key exist fold into a read instead, so they
break none, as in Valkey.

**Cost.** `DEL` in a `TXN` reads its key at the vote. It needs `upgrade finalize`.

**Test.** kv `TestWatchOfAMissingKeyFailsOnlyIfATransactionHasSetIt`.
