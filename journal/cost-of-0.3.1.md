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

The same runs on another machine compared 7d3558d with cd5c2b78, which also reads each uploaded pack back and tells closed loops from overloads. No request failed or was resent.

| Load | 0.3.0 | cd5c2b78 |
|---|---|---|
| Transfers/s at the peak | 145,000; 154,000; 160,000 | 155,000; 156,000; 157,000 |
| Their p99 in ms | 50, 39, 38 | 39, 39, 37 |
| `SET`s/s at the peak | 814,000; 923,000; 767,000 | 897,000; 910,000; 870,000 |
| p99 in ms of 15,000 transfers/s | 9.2, 8.8, 8.8 | 8.3, 8.1, 9.2 |

These ranges overlap too. The repository was a directory, so the read-back's doubled traffic to S3 is unmeasured.

A third series compared 7d3558d with c46d482d, which also tracks the delay of each link for reads. Its transfers at the peak had no reads. No request failed or was resent.

| Load | 0.3.0 | c46d482d |
|---|---|---|
| Transfers/s at the peak | 182,000; 182,000; 195,000 | 161,000; 193,000; 198,000 |
| Their p99 in ms | 49, 43, 42 | 48, 43, 40 |
| `SET`s/s at the peak | 852,000; 890,000; 914,000 | 802,000; 890,000; 906,000 |
| Their p99 in ms | 8.7, 8.5, 8.2 | 9.8, 9.1, 9.1 |
| p99 in ms of 15,000 transfers/s | 15.5, 9.0, 8.6 | 12.4, 9.0, 8.4 |

The rates overlap, and the host withheld the most CPU time in each build's first run. The p99 of `SET`s at the peak was 0.6 to 1.1 ms higher in all three pairs.

A fourth series compared 7d3558d with 7603e2c8. The host withheld 152 to 305 s of CPU time in each run of the former, and 23 to 185 s in each of the latter. Rates are the counts of writes over 8 s.

| Load | 0.3.0 | 7603e2c8 |
|---|---|---|
| Transfers/s at the peak | 129,000; 158,000; 78,000 | 190,000; 174,000; 137,000 |
| `SET`s/s at the peak | 869,000; 860,000; 664,000 | 744,000; 825,000; 679,000 |
| Their p99 in ms | 9.5, 8.7, 11.8 | 12.4, 9.6, 11.5 |
| `SET`s for each CPU-second of the servers | 91,200; 90,100; 89,800 | 91,200; 85,200; 86,600 |
| p99 in ms of 15,000 transfers/s | 27, 178, 82 | 239, 26, 27 |

That noise hides any small difference in rate or latency. A `SET` took 0 to 6% more server CPU.

**Elsewhere.** [Checks after a restore](checks-after-a-restore.md) has the time of a restore and of the first recovery point after it. Each bug's entry has its cost in availability.
The largest are the refusal of plain `MULTI`s beside a lost watch (2042), the refusal of large parallel bulk loads (2051), a wait for the checksum after a restart of all replicas of a shard, for as long as further machines start (2008),
up to two thirds fewer commits of transactions over 1,000 shards (2011),
and a wait of 78 s for the first backup after a crash of all machines of 0.2.1 (2220). `revert` takes about 60% more server CPU (2262).
An acceptance of disks beside silent nodes, or on 8 or more nodes, takes 33 s longer (2672). A removed server waits for a confirmation before it erases its data (2511), and the tables of a damaged replica keep their space (2531).
