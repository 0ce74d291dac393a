# Expiry, SCAN and DBSIZE without a read in SET

Figures are from a quiet 8-core VM, with 200-byte values. The alternatives that have no figures were not built.

## The clock

The shard's clock is the maximum of the times in its commands, stored only when an expiry is set or met. A plain SET carries no time.

A pure maximum stops for five hours after a clock is set back five hours, and nothing expires. Adding up the positive differences
between commands instead gains five hours at every change to a leader that is ahead. So the *leader* extrapolates the stored clock at
7/8 of its monotonic time, and proposes the later of that and its wall clock. Keys keep expiring, at most 14% late, and the offset decays.

A read may not report a key as gone on the leader's estimate, or it reappears after a failover. It may not wait for the log during a
barrier either. A read that meets a due key therefore computes the answer by the stored clock, and also sends itself through the
log. It uses the second answer unless a hold starts. Proposing only a tick and then applying the estimate to the old view is wrong: a
PERSIST can commit in between.

Transaction ids do not use this clock, because forgetting one early applies a payment twice. They have
[one of their own](retention-clock.md).

## Reclaiming

An index by expiry time doubles the writes of an expiring key, appears in snapshots, and must be sorted by a restore. Instead the
leader scans a shard when a lower bound of its expiry times has passed, sleeping 19 times as long as each chunk took.

I assumed 5 million records a second unpaced, and measured 1.4 million, so about 70,000 when paced. A node can write expiring keys
faster than that. Chunks in which a quarter of the records have expired are now unpaced, and a command deletes 512 keys, not 128
(not measured separately).

| Case (one node, 8 shards) | Seconds until all are deleted |
|---|---|
| 500,000 keys due at once, always paced | 6.8; 6.9; 6.9 |
| The same, unpaced where dense | 1.6; 1.6; 1.4 |
| 200,000 due among 2 million persistent keys, always paced | 30 |

The weak case is a few expiring keys among very many: at 375 million keys a node, a pass would take about 90 minutes (extrapolated).
That delays only the freeing of space. Transaction records use the same scan, and each is resolved once more before it is deleted,
since one of its shards may have been down for the whole period.

## SCAN

Clients parse the cursor as an integer, and a slot can hold 5 GB. A stateless cursor needs keys stored in hash order, which adds
incompressible bytes to every key and is unbounded under collisions. The cursor is instead a slot and a random token for a key in a
bounded table; an unknown token restarts the slot. A token is removed when it is used. With plain LRU, one fast scan would evict the
cursor of a slow one, which would then never finish its slot.

Two million keys with one hash tag, `COUNT 100`, from Python: 20,000 calls, each key once, median 0.37 ms, p99 0.88 ms.

## DBSIZE

A count would need a read in every SET. DBSIZE scans instead, and caches each shard's count by applied index: 1.4 s for two million
keys, and 0.9 ms when nothing has changed.

## Reads at peak

Three nodes, 90 shards, one million keys, servers and generator on the same 8 cores, one run each
(`stillpoint bench --peak --preload --read-fraction 1 --read-command C`):

| Command | Commands/s | Keys/s | Server cores |
|---|---|---|---|
| GET | 712,000 | 712,000 | 5.0 |
| MGET of 10 | 165,000 | 1,651,000 | 4.7 |
| SCAN of 100 | 18,900 | 1,890,000 | 4.8 |

In each profile the engine is 26 to 37%, and this package's own code under 6%; the rest is sockets, parsing and the quorum check.
I changed nothing here: transfer latency was the only figure short of its goal.
