# What would halve the cost of a transfer

**Problem.** At commit feef6fee a transfer cost 101 to 105 µs of CPU time at the peak, and 747 to 851 µs at 1,250 a second for each node. The roofline, from measured primitives, is 17 µs at the peak and 110 µs
at the lower rate, where syncs and packets are shared less. We prototyped each idea to learn what it gains.

**Result.** Stacked, the prototypes halve the cost, to 53 to 58 µs and 309 to 435 µs. That equals TigerBeetle's rate on ten cores, and does not double it. **None of them is in 0.4:** several are unsafe as written, and
[on 400 servers](payments-on-400-servers.md) the median server used one of its four cores while a few slow machines decided the result.

## Method

Everything, the generator included, ran on 10 vCPUs of a shared VM, under `bench --workload payment` with one `GET` for each transfer. The peak has 8,192 operations in flight.
**Other tenants moved one build's cost between 73 and 550 µs, so only ratios are reliable.** At the peak, control and variant ran simultaneously on the same cores for about 7 s. At the fixed rate they alternated three times.
Semicolons separate runs, and † marks a starved host.

## Beside TigerBeetle

Both have three replicas, and they alternated. TigerBeetle 6f8e6b58d, built with Zig 0.14.1, got batches of 8,189 and no reads.

| | Thousands/s | CPU, µs | p99, ms | Disk bytes, median |
|---|---|---|---|---|
| **12 s each** | | | | |
| TigerBeetle | 156; 127; 151 | 14; 15; 14 | 122; 173; 122 | 5,170 |
| feef6fee | 67; 70; 73 | 124; 120; 117 | 137; 131; 136 | 2,210 |
| f45df7fa | 61; 73; 64 | 130; 117; 131 | 163; 142; 162 | 2,400 |
| **8 s each, without `GET`s** | | | | |
| TigerBeetle | 159; 148; 160 | 14; 15; 13 | 104; 127; 171 | 4,460 |
| feef6fee | 82; 78; 93 | 108; 112; 96 | 173; 179; 155 | 2,140 |
| B and C below, 12 shards | 144; 157; 167 | 55; 51; 49 | 97; 94; 84 | 1,080 |
| feef6fee with one shard, a later run | 195 | 38 | 141 | 760 |
| **The peak until 15 GB, on a slow host** | | | | |
| TigerBeetle, 8 × 1,024, 46 s | 42 | 37 | 1,260 | 8,470 |
| feef6fee, 103 s | 63 | 116 | | 2,960 |
| **Throttled, 122 s, simultaneous, on a slow host** | | | | |
| TigerBeetle, batches of 256 | 6.2 | 94 | 407 | 4,330 |
| feef6fee, without `GET`s | 10 | 704 | | 5,770 |

TigerBeetle used 2.1 cores and Stillpoint 8.5. Parity needs 32 cores: there, on a slow host, three alternating runs gave TigerBeetle 65,000 to 73,000 a second on 2.1 cores, and feef6fee 74,000 to 76,000 on 22.
The long runs reclaimed ids after 30 s. In simultaneous runs on a slow host, f45df7fa cost 0.90 and 0.91 of feef6fee on 3 nodes, 0.88 on 12, and 0.97 at the fixed rate.

## The profile

| Percent of samples | 3 nodes, peak | Its seconds 60 to 90, on a slow host | 6 nodes, 7,500/s |
|---|---|---|---|
| Apply, with reads and memtables | 37 | 26 | 20 |
| Transaction roles | 13 | 10 | 10 |
| Front end and `GET`s | 11 | 10 | 9 |
| Flush, sort and compaction | 10 | 17 | 0 |
| Raft | 9 | 10 | 20 |
| Allocation and GC | 6 | 7 | 7 |
| Backup | 5 | 7 | 1 |
| Sockets and log | 5 | 7 | 23 |
| Scheduler | 2 | 3 | 11 |

The peak is CPU-bound on ten cores, and storage never stalled. Crossing shards is half of its cost. At the fixed rate (833 µs) the cost is per event: 0.7 syncs, 5.7 peer packets and 136 allocations for each transfer.

## The prototypes

Cells are CPU time relative to the control.

| | Change | 3 nodes, peak | 12 nodes, peak | 6 nodes, 7,500/s |
|---|---|---|---|---|
| A | Only leaders execute, and send their memtables' changes every 500 ms | 0.82; 0.74 | 0.78 | 0.95 |
| B | They send sstables instead | 0.65; 0.67 | | |
| C | Evidence stays in the log, and out of the engine | 0.91; 0.88 | 0.87† | |
| D | One Raft group for each node | 0.92 | 0.61; 0.90† | 0.92 |
| E | Fixed, exclusive replication rounds of 4 ms | | | 0.82 |
| F | Polling every 1 ms with deferred sends, so that a packet wakes no thread | With E, 1.02 | With E, 0.97 | 0.86 |
| | B, C | 0.59 | 0.64 | |
| | D, E | | | 0.52; 0.63 |
| | A, C, D, F, rounds of 2 ms | | | 0.53 |
| | **B to F** | **0.50**, with 12 shards | **0.33**; on 24 nodes **0.45** | **0.49** |
| G | One group in all | 0.53; 0.47 | | |
| | B, C, G | 0.42 | | |
| H | One write for each shard, the bound for any commit protocol | 0.57 | 0.61 | |
| | B, C, H, 12 shards | 0.32 | | |

- **A, B, C and H are unsafe.** A new leader replays nothing. In B, followers write and sync the files but do not ingest them, which understates the cost. C retains no log, and H is not atomic.
- Without faults, B to F passed the checker with three snapshots.
- Over 120 s, B, C and D cost 0.63, 0.48, 0.44 and 0.44 in successive windows†. Both builds then failed 1 to 2% of the transfers.
- **Rounds cost latency.** The median was 14 to 17 ms against 3 to 9, and p99 27 to 33 against 12 to 32. Rounds of 2 ms gave a median of 9 to 12.
- On a saturated host, the stacks gave only 0.73 to 1.02 at the fixed rate, because queues already batch the control.

| No useful gain | Result at the peak of 3 nodes |
|---|---|
| Profile-guided optimization | 1.01; 0.82†; 1.32† |
| No stored votes | 1.00, and requests failed |
| No probe by `GET`s | 0.99, but their p99 fell from 634 to 126 ms |
| No compression | 0.93, for 2.2 times the disk writes |
| No write sets | 0.87, about what C gains |
| `GOMAXPROCS=1`, at the fixed rate | 462 µs, at a median of 167 ms |

Append-only ids, allocation and parsing were not prototyped.

## The order in which to build them

1. **C** halves the disk writes on three nodes. `shard recover` must then read retained log segments, and state transfers must carry them.
2. **D with E, then F.** Neither is worth much alone, and together they are the main gain at the customer's rate. The risks are latency, serial apply, moves and the barrier. With one group for each node, a slow node would have one successor, at twice its load.
3. **A, then B.** They gain alike on 3 and 12 nodes, and little at low rates. A failover would wait for a replay, by estimate 15 µs for each transfer since the last shipment. Followers would inherit a leader's corruption, and have no current state for checkpoints.
4. **G** helps only small clusters. A follower's apply goroutine was 87% busy at 154,000 a second, and on shared cores p99 reached 1 to 2 s.

With `GET`s, 50 µs also needs G or much of H. We know no safe protocol at H's cost.

## Other commands

Two runs of 1.5 s on 3 nodes, against one Valkey primary with `appendfsync always` and two replicas that it does not await. Rates are in thousands a second, and the worst gaps are bold.

| | Stillpoint | Valkey |
|---|---|---|
| **Read-only `TXN` of 2 keys, pipelined**, against `MGET` | 17; 24 | 464; 1,369 |
| **`APPEND` of 100 B to growing values** | 11; 13 | 68; 348 |
| **`GET`, pipelined**, at 17 to 20 times the CPU time | 195; 238 | 574; 569 |
| `MGET` of 100 | 6.8; 9.2 | 8.2; 11 |
| `SET` of 16 B, pipelined | 255; 313 | 156; 565 |
| `SET` of 64 KiB | 1.3; 2.7 | 1.0; 5.1 |
| `MULTI`, pipelined | 43; 73 | 42; 288 |
| `WATCH` and `MULTI` | 2.0; 3.7 | 3.9; 29 |
| `PREFIXSCAN` of 20, pipelined | 38; 56 | |
| `SCAN` of 500,000 keys, s | 1.3; 1.1 | 0.4; 0.4 |
| Import of a million keys, s | 4.2; 3.4 | 10.9; 3.0 |

`CLUSTER SLOTS` was not measured, because `dev` with 12,000 shards was not ready after 40 s†.
