# Bounded closed loops on three or more connections were refused

**Found by** an independent model that tested loads. Eight connections with batches of 2,000 transactions had 58 to 79% refused, and four `valkey-cli --pipe` 60%. Release 0.3.0 refused none.

**Cause.** It was the cost of [bug 2051](2051-overload-holds-writes.md). Such a batch takes 300 to 400 ms, so its last writes found no room within 85 ms. Any refusal that lasted 250 ms
started an overload, which refuses after 10 ms and lowers the target delay. Every later batch exceeded 10 ms, so the overload lasted as long as the load.

**Fix.** While a write waits, the node samples the demand of its client and of all clients: the writes in progress and those in the socket (`pace/backlog.go`).

- Only a rising demand starts an overload. Early refusals hide that rise, so they pause after a second if they have hit a client that had stopped sending.
- The write of a bounded demand starts after 85 ms, beyond the limit, if its window can finish it within 500 ms. Only the excess is refused.
- The input of a blocked sender is no older than both socket buffers. It had counted as one backlog since the start of the load, which was refused after 1 s.
- A client between two batches had passed for a light one, which lowered the target delay. A light client must now also have little outstanding.

Three nodes ran on three cores of a busy machine, alternating with 0.3.0. No run of either had a refusal.

| Thousands a second | 0.3.0 | Now |
|---|---|---|
| 8 batches of 2,000 transactions | 69, 37, 52 | 63, 58, 50 |
| Four pipes of 100-byte values | 856, 524, 833 | 831, 946, 704 |
| 10,000 transactions outstanding on 24 connections | 60, 50, 50 | 59, 63, 50 |

**Failed attempts.**

- A timeout of 84 ms in an overload restored the goodput of the transactions, with 38% refused, but not that of the pipes.
- The rate of the first 85 ms is no basis for the 500 ms. It was a quarter to a fortieth of the real one, because writes finish in waves, and up to 31% were refused.
- Pausing the early refusals every second raised the p99 of a modelled open loop from under 70 ms to 85 ms.

**Cost.** In the first second of a burst, a bounded demand can wait 500 ms for the rate. Beside a light client the bound wins: in one run, half of the batches' writes were
refused after 85 ms, at 62,000 commits a second against 46,000 of 0.3.0. Batches of over 500 ms in all are still refused, and can start an overload.

**Tests.** pace `TestClosedLoopOfUnderHalfASecondIsStartedWithin100MillisecondsAndNotRefused`, `TestClosedLoopDoesNotSustainTheOverloadOfAFlood`, `TestClosedLoopBeyondHalfASecondKeepsItsGoodputAndTheBound`,
`TestKnownIssueExcessOfTheFirstBatchesIsRefusedLate`; frontend `TestBacklogOfABlockedSenderIsNoOlderThanItsBuffers`.
