# A killed bulk loader made a node refuse closed loops until it restarted

**Found by** an independent model that tested the fix of [bug 2151](2151-bounded-closed-loops-are-refused.md). After 20 pipelined loads had been reset, 48 connections with batches of
375 transfers had 16 to 42% refused, against 0 to 4% before. No release has the bug.

**Cause.** The node sums the backlogs in the sockets of its clients. A client left that sum only if its last write ended while it did not wait. If all its writes ended during
a wait for its pipeline, and it admitted no other, its backlog stayed for ever. Beside that sum every batch client passed for a light one, which lowers the target delay.

**Fix.** A backlog counts toward the sum only while its client has a write or a wait (`updateBacklogTotal`). Both always end, so neither a closed nor an idle connection
needs a cleanup. The client keeps its own estimate, which counts again from its next write. No cost is known.

The other sums of admission did not leak. The credit of a connection that closed after a refusal was part of [bug 2048](2048-admission-deadlock.md), and the random test fails without that fix too.

**Tests.** pace `TestBacklogCountsOnlyWhileItsClientWritesOrWaits`, `TestCountersReturnToZeroAfterRandomConnections`.
