# Where a transfer's time over the floor went

## Problem

Under the payment load on 64 servers, the barrier-window p99 was 1.7 to 2.1 times that of `transferfloor`, and the p50 28 ms against 18
([payment-load-at-scale.md](payment-load-at-scale.md)). Both sent the same number of packets, and the CPU profile was flat.

## Method

Nine 4-core cloud VMs at 1,250 transfers and GETs a second each, with the linear schedule forced and temporary histograms around each stage.
Traffic passes through tunnels on the same cores. The p99 of one unchanged run moved between 30 and 58 ms from second to second, so runs in
sequence could not show a gain of 10%. For settings that can change at run time, all nodes therefore switched variant at each second of the wall
clock, with a histogram per variant. Times are in ms, and each figure is one run.

| Stage of one log entry | Mean | p99 |
|---|---|---|
| Wait for the next round | 1.11 | 4.7 |
| Replication, with a sync of 0.68 | 4.44 | 10.8 |
| Wait for an apply worker | 0.38 | 3.1 |
| Apply | 0.05 | 0.5 |
| Hand-off to the transaction core | 0.16 | 2.0 |
| **Whole entry** | 6.24 | 18.9 |

| Transfer, inside the server | Share | Mean | p99 |
|---|---|---|---|
| One shard | 15% | 6.3 | 19 |
| Two shards, linear | 47% | 16.3 | 38 |
| **Three shards, linear** | 30% | 26.2 | 58 |
| Four shards, parallel | 4% | 16.9 | 44 |
| With its id on the hot account | 3% | 26.4 | 66 |

No hand-off or timer hid milliseconds. The tail was three rounds in sequence, and the slowest machine.

## Two rounds for three shards

| Schedule | Rounds | Messages | Mean |
|---|---|---|---|
| Home, middle, last | 3 | 4 | 26.2; 22.7 |
| Parallel | 1 | 8 | 16.6, with 25% more packets over the whole mix and the same overall p99 |
| The home tells the last shard that it has staged | 2 | 5 | Not built. The message needs a TCP acknowledgement of its own, and goes to the hot account's node. |
| **The home tells the middle shard** | 2 | 5 | 20.4; 19.6 |

The fifth message follows the first on the same connection. In adjacent runs the clients' p99 was 45.5 and 43.5 against 51.0, for 7 to 11% more
packets. The middle shard joins that message with its grant in memory. If either is lost, the coordinator asks again and collects the votes itself.
In `commit.pml` the linear and the contended schedule became one, which verifies with 16 million states.

## Smaller causes

| Cause | Evidence | Change |
|---|---|---|
| Garbage collection | One every 3 s, of 20 to 80 ms. Entries that met one took 11.4 ms against 5.2. | The heap may grow by 15 s of allocations, within half the budget. Collections fell from 0.35 to 0.04 a second. |
| Prefetching on a slow processor | Cached reads took over 80 µs, and counted as disk reads. A trace showed 5,500 goroutines a second, which waited up to 29 ms to run. | A slow read counts only if the process has read blocks from storage. |
| Followers' entries ahead of awaited ones | With awaited ones first, the p99 of transfers was 33 against 40, 64 against 144, and 46 against 81. | They go first. |
| One extra node in a zone | It shifted all ranges, so nodes had up to four Raft peers. One of 64 sent 3,000 batches a second, and nodes with two peers 1,550. | Nearly equal zones are aligned, and a few nodes store up to 5% less. |
| Rounds switched themselves off | Without them a node sent 5,400 batches a second, and was no faster. | [replication-rounds.md](replication-rounds.md) |

The gains of the first, second and fourth row in latency were not measured by themselves.

## What did not help

| Try | Result |
|---|---|
| `GOMAXPROCS` of 2, 3, 4 and 8 | p99 of 45, 36, 40 and 31. Once awaited entries went first, 8 gained nothing: 61 against 64, and 76 against 46. |
| Rounds of 1, 2, 3 and 4 ms | Means of 13.8, 14.2, 14.3 and 14.8, and p99s of 45, 40, 34 and 34. A second run had 80 for 3 ms against 64. It stays at 2. |
| `GOGC=off` | p99 of 78, and later 42. These VMs get their memory from the host on first use, at 16 µs a page, which probably explains the first. |
| No transparent huge pages | They were off already. |
| A generator that sends once a millisecond | A quarter less CPU in the generator. It looked faster on 9 servers, and was not on 42 or 100. |

One second with a p99 of 219 ms, in which the coordinator sent 250 MB, was my own copying of the next build to the machines.
