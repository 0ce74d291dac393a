# The data path of a standby

A standby of any shard count must hold exactly one cut of its primary, seconds old, and must be promotable without the
primary's repository. `internal/backup/follow` does that. The rejected options below were judged by reasoning, and not built.

| Question | Choice | Rejected |
|---|---|---|
| Where is a cut stored before it is applied? | In chunks, through each shard's own log. One update of the system group commits the step. Failures and moves need no new code. | Files on the leaders are lost with a node. Undo records cost a read for each write. |
| How are expiry and the retention of ids stopped? | The shards stay fenced, as during a restore. | A check of the role would race with commands in flight. |
| Which bucket gets an id? | The lowest local one that is not below the source's. It is retired once no source shard has ids in it or below. | With the source's own bucket, an idle source shard would write into a range that is already discarded. The price is that a standby may keep ids longer than its primary. |
| How does a node decide the transactions in flight? | It asks the peers that read those source shards anyway, and reads them itself if that fails. | Reading all votes on every node is 160,000 pack reads for each cut of 400 nodes. |
| What does a failback compare? | Each cut of a standby names its `source_cut`. The former primary stores the way back to such a pair and the way forward from it as one step. | A cut exactly at the promotion would add a barrier and an upload to the pause of a switchover. |
| How is the lag of an idle primary known? | With a standby, it publishes every recovery point. | Otherwise it publishes one a minute, which looks like a stall. |

## First measurements

A primary of 3 nodes and 24 shards, a standby of 4 nodes and 32 shards and the load generator shared 4 cores of a busy machine. The load
was `bench --workload payment --rate 3750`, or 14,000 changed records a second, with `--recovery-interval 1s`. The fault point `repository.access` delayed
each access to a directory repository by 30 ms. The link between the sites had no delay.

| Figure | Result | Target |
|---|---|---|
| Reported lag over 35 s, two runs | Median 2.3 and 2.8 s, p99 3.7 and 4.1 s | p99 3 s: missed |
| The same with parallel lookups, one run | Median 2.3 s, p99 3.4 s | Missed |
| Time until the lag is below 3 s, after all standby nodes were frozen for 30 s; one run | 3.9 s, or 8.7 times the load | 3 times |

Committing and applying a step take 5 to 20 ms. Storing it took 0.9 to 1.4 s, presumably for the sequential reads that decide the transactions in flight.
More concurrent lookups, up to 8 slot ranges for each shard, and reusing a cut's staged commits together gave 0.7 to 0.95 s. They were not measured
one by one. A cut is at least 0.6 s old when its step starts.

## What failed

Every command was first refused if a later step had reached the shard. A new coordinator then could not confirm the
committed step if its predecessor had begun the next, and the standby stalled for good. Applying is now exempt from that order.

## Where the lag went

The lag peaks at the interval, plus the age of a cut when it is published, plus a step. A trace of the requests to the repository, at 30 ms each, showed this:

| Part | Before | Cause | Change |
|---|---|---|---|
| Publishing a point | 0.6 s | 16 requests in sequence, most of them checks | None |
| Every eighth point or so | 0.7 s more, and the next point was late | It waited for the listing of all its packs. | That runs in the background, unless the last one failed. |
| A step | 0.3 to 0.95 s, 300 to 2,400 reads | See below. | 0.2 to 0.4 s, 70 to 400 reads |

These are single runs on four shared cores, with 90 and 128 shards, each with the changes above it:

| Change | Step | Lag p99 |
|---|---|---|
| Read no earlier state of a value, and list packs in the background | 0.35 to 0.95 s | 2.9 s |
| Read the values under increments and due keys concurrently, and decide intents and staged ids at once | 0.2 to 0.77 s | 2.35 s |
| Scan the pieces that a merge replaces, and search for no earlier state of an id that exists | 0.2 to 0.4 s | 2.0 s |

The first change, which looked the largest in the trace, gained nothing measurable by itself: the slowest shard sets the time of a step, and that shard had adopted a merge.
The removal of an id stays exact, because a repeated one would also delete a later commit of that id in another bucket.

## Catching up in steps

One step to the newest cut is the cheapest catch-up, but a promotion had to wait for it, however long the outage was. A step now passes a limited number of statements,
which adapts to a duration of 2 to 4 s, and a promotion waits 4 s after the leases. The price is that a standby which is minutes behind is promoted without cuts that the repository has.
`status` shows that beforehand, and `feed` lists them afterwards.

## Runs on an idle machine

All runs are of `benchmarks/standby -rounds 1` on 32 AMD EPYC vCPUs, with the standby's files in memory, because a real one shares no disk with its primary.
Runs 1 to 3 are of 8dae0058, which has only the first change above, with `-keys 500000 -duration 20s -outage 10s`. The others are of bb4ad119 with `-outage 8s`: runs 4 to 6 with
`-keys 5000000 -duration 12s`, and at the same time, on other cores and wholly in memory, runs 7 to 9 with `-keys 500000 -duration 25s`.

| Run | Primary's p99 without, with (ms) | Lag median, p99, max (s) | Error of the lag (ms) | Catch-up (times the load) | Promotion, writes lost, snapshot (s) | Failback (s, records, MB) | Switchovers (s) |
|---|---|---|---|---|---|---|---|
| 1 | 5.24, 4.84 | 1.45, 2.38, 2.56 | 15 | 5.2 | 12.8, 1.6, 2.6 | 14.9, 173,406, 30 | 0.78, 0.85 |
| 2 | 5.04, 4.65 | 1.52, **3.20**, 3.45 | 16 | 4.0 | 12.8, 0.7, 1.8 | 13.9, 162,949, 29 | 0.77, 1.54 |
| 3 | 5.16, 5.46 | 1.55, 2.31, 2.37 | 16 | 5.1 | 12.8, 1.1, 2.2 | 13.9, 165,959, 29 | 0.76, 1.68 |
| 4 | 4.43, **5.58** | 1.35, 2.11, 2.25 | 15 | 13.3 | 12.8, 1.6, 4.6 | 20.1, 173,687, 30 | 0.74, 0.82 |
| 5 | 4.54, 4.86 | 1.33, 2.22, 2.37 | 13 | 7.5 | 12.8, 1.3, 4.4 | 20.0, 169,795, 30 | 0.75, 0.86 |
| 6 | 4.78, 5.00 | 1.30, 1.86, 1.94 | 14 | 8.8 | 12.8, 1.5, 4.4 | 19.5, 173,564, 30 | 0.80, 0.79 |
| 7 | 5.93, 5.89 | 1.35, 1.89, 2.21 | 14 | 11.3 | 12.8, 1.2, 2.5 | 15.2, 168,436, 29 | 0.73, 0.84 |
| 8 | 5.31, 4.65 | 1.34, 1.91, 2.08 | 15 | 13.6 | 12.8, 1.6, 2.3 | 14.0, 172,791, 30 | 1.08, 0.75 |
| 9 | 5.24, 4.70 | 1.35, 1.93, 2.23 | 14 | 11.8 | 12.8, 0.7, 2.1 | 15.0, 162,265, 28 | 0.71, 0.73 |

The primary's p99 changed by -12 to +26%, with a median of -1%; run 4 missed the target of 10%, for a reason that is not known. The catch-up ends at a lag of 3 s, so its factor
overstates the steady rate after so short an outage. No failback restored anything. On a shared disk, an independent test saw pauses of 3.0 to 3.7 s in 6 of about 80 switchovers,
some of them while a sync took over 150 ms. That presumably aborts the barrier of the final cut, and the next may start only a second later.
