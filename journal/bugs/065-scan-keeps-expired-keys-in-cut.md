# Polling DBSIZE or SCAN kept expired keys in snapshots

**Found by** an independent model that tested the documented limits. On a slow disk, 15 of 15 snapshots had keys up to 2 s past due.

**Cause.** Every value that a view touched lowered the cut's clock, even if no client got it.

**Fix.** A listing does not report to that clock. It may show a due key of a slow shard anyway, and the cut completes only after the shard's clock has
passed the key. Other reads report only the unexpired values of the view that they answer from. `-check-overdue-keys` now keeps the scans in its
workload.

**Rejected.** Omitting due keys from listings could omit a key that an entry in flight extends.

**Cost.** None.

**Test.** kv `TestCutClockPassesOnlyKeysThatNoClientSeesAgain`, whose case `scanned` used to expect the bug.
