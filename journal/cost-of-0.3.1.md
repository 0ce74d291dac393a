# What the fixes of 0.3.1 cost

**Method.** 7d3558d and bfbfb4f6 ran alternately, three times each, on one otherwise idle machine with 32 cores. Each run was `stillpoint bench --duration 8s --no-check` on a new `dev` cluster.
No request failed. The slower runs of both builds coincided with CPU time that the host withheld.

| Load | 0.3.0 | With the fixes |
|---|---|---|
| Transfers/s at the peak, 3 nodes and 24 shards | 148,000; 173,000; 171,000 | 164,000; 177,000; 153,000 |
| Their p99 in ms | 71, 51, 46 | 46, 44, 49 |
| `SET`s/s at the peak there | 877,000; 927,000; 920,000 | 881,000; 923,000; 824,000 |
| p99 in ms of 15,000 transfers/s, 12 nodes and 96 shards | 12.0, 9.7, 14.1 | 9.2, 10.4, 12.3 |

The ranges overlap, so these runs show no cost on the request path. They had no `WATCH`, whose digests are unmeasured, and no `revert`, which now reads each key's expiry time too.

**Elsewhere.** [Checks after a restore](checks-after-a-restore.md) has the time of a restore and of the first recovery point after it. Each bug's entry has its cost in availability.
The largest are the refusal of plain `MULTI`s beside a lost watch (2042), the refusal of parallel bulk loads (2051), and a wait of 78 s for the first backup after a crash of all nodes of 0.2.1 (2005).
