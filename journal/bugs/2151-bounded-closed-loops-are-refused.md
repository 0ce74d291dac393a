# Bounded closed loops on three or more connections are refused (open)

**Found by** an independent model that tested loads. Eight connections with batches of 2,000 transactions had 58 to 79% refused, and four `valkey-cli --pipe` 60%. Release 0.3.0 refused none.

**Cause.** It is the cost of [bug 2051](2051-overload-holds-writes.md), and not [bug 2150](2150-bulk-load-of-large-values-is-refused.md). Such a batch takes 300 to 400 ms, so its last writes cannot start within 100 ms.
Once that has lasted 250 ms, the node refuses after 10 ms and lowers its target delay. Every later batch exceeds 10 ms, so the overload lasts as long as the load.

| Three nodes and the clients on three cores | 0.3.0, one run | Now | With 84 ms in place of 10 ms, one run |
|---|---|---|---|
| 8 times 2,000 transactions: commits in 3 s | 190,000 | 127,000 to 176,000 | 188,000 |
| Refused | 0 | 60 to 80% | 38% |
| Four pipes of 100-byte values: stored keys/s | 360,000 | 68,000 to 130,000 | 92,000 |

**Failed attempt.** The longer timeout restores the goodput of the transactions, but not that of the pipes, whose loaders also print each error. It is not in: a refusal follows the earlier replies
of its connection, so it would arrive after 100 ms.

**Tests.** pace `TestKnownIssueClosedLoopWithDeepPipelinesIsRefused`, `TestKnownIssueBulkLoadOnEightConnectionsIsRefused`.
