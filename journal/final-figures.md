# Final figures

Unless stated otherwise: an otherwise idle machine with 32 AMD EPYC vCPUs and one virtual disk, shared by all servers and the
generator; 3 replicas; default settings; 24-byte keys and 200-byte incompressible values, zipfian 0.99 over 1 M keys. Cells are
the median [range] of three runs, and a cell without a range is one run. The command is `go run ./benchmarks PATTERN`.

## Latency across snapshots (`^windows/`, commit 8034bdf)

12 nodes, 360 shards, 45,000 writes/s, 30 snapshots a run (one full, then incremental), alternating with `baseline` (ad45c81).
In every run all 30 completed at the first attempt and passed the checker. Times are in ms.

| Figure | Baseline | Final | With TLS, authentication, signing and encryption | Goal |
|---|---|---|---|---|
| Quiet p50 | 3.03 [2.84-3.15] | 2.90 [2.74-2.92] | 3.01 | |
| Quiet p99 | 6.65 [6.08-7.44] | 5.19 [5.17-5.23] | 5.43 | |
| p99 between snapshots | 5.45 [5.40-10.1] | 4.58 [4.44-4.74] | 4.65 | |
| **Barrier-window p99** | 6.29 [6.18-11.4] | **4.84 [4.84-4.97]** | 5.04 | 1.25 times quiet: met, 0.93 to 0.96 |
| Export-window p99 | 8.08 [7.33-14.8] | 5.65 [5.40-5.70] | 5.65 | 1.1 times quiet: 1.04, 1.08 and 1.103 |
| Slowest write | 25.1 [23.3-39.9] | 15.3 [15.1-22.3] | 17.6 | 100: met |
| Longest hold of a snapshot, median | 1.08 [1.00-1.42] | 1.03 [1.03-1.13] | 1.05 | |
| Longest hold of all | 2.85 [1.82-3.18] | 2.87 [2.46-3.12] | 3.59 | |
| Writes per server CPU-second | 3,319 [3,303-3,380] | 4,294 [4,265-4,369] | 4,087 | |

A barrier does not make writes faster. The quiet period starts 5 s after the preload, and its p99 is higher than that between
the snapshots; the cause was not isolated. Against the stricter reference, the barrier window is 1.05 to 1.09 times, and the export
window 1.20 to 1.23 times, which would miss its goal. The baseline's worst run had far more CPU wait on its host than the others.

With 5,000 reads/s added, read p99 is 2.62 ms quiet, 2.80 ms in the barrier window (1.07 times; goal 1.1: met) and 3.27 ms in the
export window (1.25 times: **missed**).

## Other workloads (`^workloads/`, commit 8034bdf)

Closed loop for 8 s with 16,384 outstanding operations on 3 nodes and 90 shards, unless stated.

| Workload | Per second | Per server CPU-second | p99 ms |
|---|---|---|---|
| SET, zipfian, at the baseline | 756,000 [706,000-763,000] | 35,600 | 37.9 |
| SET, zipfian | 1,262,000 | 125,000 | 21.0 |
| The same with TLS and authentication | 1,138,000 (10% less) | 107,000 (14% less) | 24.3 |
| SET, uniform | 1,264,000 | 101,000 | 21.5 |
| SET, insert-only | 575,000 | 68,300 | 107 |
| SET, 64 bytes | 1,784,000 | 139,000 | 17.8 |
| SET, 100 KB, 5,000 keys, 128 outstanding | 5,510 | 1,110 | 41.8 |
| Half SET and half GET, uniform; data 4.4 times the memory budget (the page cache is not limited) | 119,000 of each | 7,200 writes | writes 10.8, reads 265 |
| GET, 4,096 outstanding | 1,887,000 | | 4.94 |
| MGET of 10 keys, 1,024 outstanding | 566,000 (5.66 M keys) | | 5.00 |
| SCAN of 100 keys, 64 outstanding | 25,400 (2.54 M keys) | | 6.65 |
| Plain TXN, one merchant in half of the transfers, opening balances of 1,000,000; 6 nodes, 512 connections (goal 10,000: met) | 34,400 [32,600-37,500] | 1,800 | 23.0 |

The worst gap is reads of data larger than memory. The hotspot, 12-node, merchant-free, `UNORDERED` and low-balance scenarios were
not run on the idle machine.

| Measurement | Result | Goal |
|---|---|---|
| Plain TXN against SET at 2,000/s, 6 nodes | p50 5.22 and 0.94 ms; p99 8.56 and 1.59 ms | p99 at most 4 times: **missed**, 5.4 |
| Twice the peak offered, uniform keys, 512 MiB budget | 881,000 writes/s against a peak of 875,000; largest resident size 437 MiB | No collapse, within budget: met |
| Leader killed at 70% of peak (870,000 writes/s, 12 nodes; `failures/kill-at-70-percent`) | Other shards' p99 31.7 ms against 28.8 quiet; failover 70 ms; backlog gone 44 ms later | 2 times, 1 s: met |
| 3.5 M keys (784 MB), 6 idle nodes, files in the page cache | Full snapshot 1.03 s, verify 0.30 s, dump 0.30 s, restore 1.72 s; all keys identical | |

## Peers (`^peers/`, commit c264aa9)

Valkey 9.1.0 and etcd 3.7.4, under the same generator, alternately. Stillpoint has 3 nodes and 90 shards. Valkey has its best
measured process count ([load-generator.md](load-generator.md)) and holds everything in memory. Stillpoint's settings were not searched.

| Figure | Stillpoint | Valkey, `WAITAOF 1 1` | etcd | Goal |
|---|---|---|---|---|
| Peak writes/s, pipelined (65,536 outstanding; etcd 2,048) | 1,320,000 [1,260,000-1,377,000] | 923,000 [820,000-1,064,000] | 23,100 [22,500-25,400] | 2 times Valkey: **missed**, 1.43 |
| p99 at that peak, ms | 121 [119-127] | 282 [236-354] | 153 [147-154] | |
| Writes per server CPU-second at that peak | 119,600 [118,500-129,800] | 73,000 [59,300-79,200] | 3,090 [2,990-3,290] | At least Valkey's: met, 1.64 |
| Peak writes/s, one per connection, 768 outstanding | 163,000 [148,000-169,000] | 72,700 [71,300-81,500] | | 2 times Valkey: met, 2.24 |
| The same, 3,072 outstanding | 289,000 [277,000-313,000] | 118,000 [115,000-122,000] | | met, 2.46 |
| Quiet p99 at 10,000 writes/s on 3.5 M keys, ms | 2.35 [2.21-2.40] | 5.99 [5.51-6.80] | 43.8 [39.4-51.3] | |
| p99 during a full snapshot, ms | 3.43 [3.30-3.77] | 11.0 [9.8-11.8] | 269 [207-368] | A fifth of Valkey's: **missed**, 0.31 |
| Slowest write during it, ms | 8.2 [6.9-9.4] | 19.2 [19.2-19.5] | 294 [237-399] | |
| Duration of the snapshot, s | 8.3 [5.0-9.3] | 2.5 [2.5-2.6] | 3.5 [3.4-3.6] | |

With 262,144 outstanding writes Valkey reached 1,049,000/s, at a p99 of 1.6 s. Its best efficiency, with 3 primaries, was
90,700 writes per CPU-second. Stillpoint's full snapshot raises p99 to 1.4 to 1.6 times quiet on this 3-node cluster.

## 1,000 processes on the one machine (commit 6394969, one run)

    go test ./test/snapshot -run '^$' -bench Scale/nodes=1000 -benchtime 1x -timeout 0 -rate 500 -threads 1 -snapshots 50

16,384 shards served after 19 s. The load was 1,151 writes/s (500 and one causal chain), on 12.3 server cores. The run took 50
snapshots, not the 100 of the goal, for lack of time.

| Figure | Result | Goal |
|---|---|---|
| COMPLETE and passing the checker | 50 of 50 | |
| At the first attempt | 49 (one member's hold timer expired before its pin) | 95%: met |
| Longest hold of a COMPLETE snapshot: median, worst | 21.6 ms, 33.7 ms | Median 18.4 ms: **missed** |
| Write p99 (slowest) in ms: quiet, barrier, export | 7.77 (83), 23.5 (63), 6.86 (363) | The cause of the 363 ms write was not examined |
| Median phases in ms | PREPARE 55, ACQUIRE 12.9, CUT 7.7, VALIDATE 47, EXPORT 1,029, COMMIT 1,681 | |

## Failover (`failures/failover`, commit a3c5dbf)

6 nodes and 180 shards, on a busy machine (load average about 50), with no other client load. The time runs from the fault until
the last of the node's shards has acknowledged a write that was sent directly to its followers.

| Fault | Any node, ms | The coordinator, ms | Goal |
|---|---|---|---|
| SIGKILL | 44 [39-45] | 51 [33-53] | 500: met |
| SIGSTOP | 969 [868-1,015] | 892 [873-1,006] | 1,500: met |
| Partition | 918 [802-1,109] | 982 [962-1,024] | 1,500: met |

## Fault suite (`go test ./test/faults -timeout 0 -seed 0 FLAGS`)

All of these passed, with no violation. Every snapshot was checked, the ledger included. They ran on 8-core machines, except the
second. [fault-suite.md](fault-suite.md) lists the six runs that failed, none of them on data.

| Commit | Flags | Minutes | Faults | Snapshots | Attempts | Transfers | Key operations | Restores |
|---|---|---|---|---|---|---|---|---|
| f4ddfec | `-duration 1h` (16 kinds of fault) | 60 | 1,472 | 2,134 | 2,449 | 405,467 | 1,006,313 | 92 |
| 0aae9d1 | `-secure -duration 10m` (16 kinds) | 11 | 240 | 344 | 405 | 59,559 | 156,270 | 15 |
| 34676e4 | `-secure -snapshots 1000` (21 kinds) | 30 | 693 | 1,018 | 1,200 | 199,981 | 490,362 | 33 |
| d8c6898 | `-nodes 9 -shards 90 -duration 8m` | 9 | 168 | 268 | 325 | 55,618 | 144,005 | 8 |
| d8c6898 | `-operation-delay 5ms -duration 8m` | 9 | 210 | 274 | 342 | 105,509 | 369,734 | 10 |

"Snapshots" counts the COMPLETE ones. About 2% of requests ended without one, each either limited to one attempt or made while a
majority was lost. Key operations include each snapshot's reads of the 32 keys.

## Plots

The images in `docs/images/latency-*.svg` come from `make plots` at commit 8e7f37a, on the development machine, whose latencies are
about twice those of the tables. In an earlier run on that machine, with other work beside it, etcd refused 122 writes ("too many requests").

## Checks of the final code

At e38367b, `make soak SOAK_DURATION=5m` passed (105 faults, 146 snapshots, 5 restores), and so did 100,000 new simulator seeds
(5,000,000 onward). The million-seed run and the one-hour soak are from earlier commits.
