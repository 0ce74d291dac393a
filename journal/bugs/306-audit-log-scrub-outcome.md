# The audit log had `succeeded` for a running scrub, and for one that found damage

**Found by** an independent model that read and tested the earlier fixes.

**Cause.** A scrub's report told the log neither its progress nor its failure. By reading, the same held for an unfinished recovery, and for the resent
start of a failed restore.

**Fix.** All three report them. A restore's cancellation returns a FAILED operation when it succeeds, so its route has `IsCancellation`.

**Test.** test/snapshot `TestAuditLogHasTheOutcomesOfScrubsAndCancellations`. The recovery and the resent start have none.
