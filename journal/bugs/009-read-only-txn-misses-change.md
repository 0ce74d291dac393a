# A read-only TXN returned half of a transfer

**Found by** an independent model that tested requests. With slow syncs, expiring keys and a cut every second, 6 of 84,716 reads had a wrong total.

**Cause.** A view that a starting cut invalidated had already consumed the record of the change. Its retry reported the keys as unchanged.

**Fix.** The change accumulates until a read returns it.

**Cost.** None.

**Test.** kv `TestReadSessionReportsAChangeAcrossTheStartOfACut`.
