# Evidence files and whole write sets

## Problem

At the peak of three nodes, a payment took 147 µs against a goal of 59, with 1,143 log bytes, about 1,200 stored bytes and 20 allocations.
By calculation, evidence was 1,900 of its 3,200 bytes of memtable, and every merge rewrote it. **The CPU goal is missed by a factor of 2.5.**

## Changes

Figures are from `benchmarks/transferprofile/measure.py`. Shares are from one profile each, on four shared cores.

| Change | By itself |
|---|---|
| Blocks use MinLZ instead of Snappy, except on arm64 | Compression fell from 4.5% to 3.5% of the profile, for a tenth fewer flushed bytes. That is hardly a gain. |
| A flush gives evidence its own sstables, which no merge reads and exports skip | Over 20 minutes, the engine wrote 1,450 to 2,140 bytes a transfer. An [earlier run](tiered-compaction.md#a-sustained-run), with a quarter of the memory, wrote about 4,200. A short run gains nothing: it rewrites the first such file once. |
| A write set of up to 1 KiB has the guards and no digest, and an action refers to its part | Log bytes: 1,143, then 1,048 to 1,059. Message bytes: about 370, then 300. |
| A known outcome visits no lock; inline holders; prefetched watermarks; an offset in `Decoder` | Not measured apart |

Pebble ingests a file at the lowest level that it does not overlap, and drops it unread under a range tombstone. So evidence needs no second store
and no new format, and state transfers, checkpoints and the scrub cover it as before.

## Result

7d3558d and e794dd4 in turn, on 3 nodes and 32 cores, with `--no-profile --warmup 3 --window 8`. The second also has the fast path of replication,
which removed most of the allocations. The host delayed the first pair.

| | 7d3558d | e794dd4 |
|---|---|---|
| Peak, thousands a second | 92; 146; 154 | 141; 155; 168 |
| CPU, µs | 204; 155; 151 | 157; 148; 141 |
| Log bytes | 1,184; 1,139; 1,145 | 1,041; 1,047; 1,051 |
| Stored bytes | 1,031; 1,135; 1,167 | 1,030; 981; 1,028 |
| Allocations | 27; 19; 20 | 12; 12; 12 |
| Hot account: CPU, µs | 965; 959; 956 | **1,147; 1,079; 1,049** |
| Hot account: p99, ms | 11.8; 14.2; 11.4 | 11.3; 8.8; 10.6 |
| Peak SETs, millions a second | 1.78; 1.85; 1.81 | 1.55; 1.90; 1.82 |

The hot account ran for 2 s with `--rate 8000 --hot-fraction 0.3 --hot-rate 8000 --hot-balance 0`. Over half of its added time is in the kernel. Faster
rounds probably cause more syncs and packets, but that is not isolated.

## Twenty minutes

One run of e20d8e5 at **8,000** transfers a second, on four cores that the generator and some compilations shared. Each window is 150 s.

| For each transfer | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| CPU, µs | 369 | 392 | 409 | 407 | 415 | 415 | 426 | 433 |
| Engine writes, bytes | 1,517 | 1,452 | 1,677 | 1,752 | 1,750 | 1,943 | 2,020 | 2,140 |
| Mean latency, ms | 24 | 13 | 53 | 47 | 31 | 42 | 37 | 65 |

The last five minutes cost 1.05 times the second five. But the cores were nearly saturated, which enlarges batches and hides growth. The script timed out
during the final audit, so there is no p99.

That build separated evidence from 256 KiB a flush. After 14 minutes a node had 9,000 files, and listing them for checkpoints and point reads took 6% of its CPU time.
I had not expected that. The threshold is now 1 MiB, from an estimated break-even point of 750 KiB. A load of this size now stays below it and
is merged as before, and the run was not repeated.

## Tried without a gain

| Option | Result |
|---|---|
| Profile-guided optimization, on 32 cores | 145; 151; 148 µs against 153; 160; 147 |
| Huge pages for the whole heap | 135 µs against 134, one run |
| The linear schedule on three nodes | Apply's logic fell from 26% to 23%, and Raft and flushes rose by as much. One run, with many resends. |
| MinLZ or a higher level of S2 for commands | 0 to 6% fewer bytes, the latter for 40% more time |

## Not built

The profile of apply is flat, also without cache misses. These bounds are shares of all CPU time in that profile.

| Option | Bound | Obstacle |
|---|---|---|
| Votes and staged records reach the engine only at a flush or pin | 4% | The state machine runs ahead of the pinned index |
| Release by watermark | 3% | A coordinator does not know the attempts of its earlier processes |
| Evidence refers to the compressed command | 5% | By calculation, 400 more stored bytes |
| Followers apply effects | 12% | The leader must execute before the commit |

Together they would give about 1.3 times. A transfer is 24 applied actions and 10 messages, and a third of the cost needs far fewer of both.
