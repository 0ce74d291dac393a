# 2261: A pipelined `PREFIXSCAN` overtook an earlier read

**Found by** an independent model that tested the core. After `TXN id GET balance`, a `PREFIXSCAN` in the same pipeline lacked a payment that the balance had, in 5 to 10% of the pipelines.

**Cause.** The fix of bug 2049 let the scan wait only for the writes of its slot. A read-only `TXN`, and a read that is deferred behind one, also take their values after their arrival.

**Fix.** The scan waits for every unfinished command in its slot, except a plain read that has its values. It also waits for a watched `EXEC`, whose watched keys can be in its slot.
`SCAN`, `CLUSTERSCAN` and `DBSIZE` wait for all earlier commands, and did not have the bug.

**Cost.** The commands behind a `PREFIXSCAN` wait with it for a read-only `TXN` of its slot.

**Test.** `TestPrefixScanOvertakesNoReadOfItsSlot`.
