# Transactions of the redis-py example stayed on a frozen node

**Found by** an independent model that tested clients. A client that sent only `MULTI` had no success 25 s after the freeze.

**Cause.** redis-py does not reload the slot map after the timeout of a transaction.

**Fix.** The example counts a timeout among the connection errors, which do.

**Cost.** Each timeout of a transaction reloads the slot map, also if the node was only slow.

**Test.** clients `TestRedisPyResendsOnlyTransfers`.
