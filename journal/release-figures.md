# Figures of the release

These follow the second round of work, and replace those of [final-figures.md](final-figures.md) where both have one. The product code is
19d44ef. Commit 6783d28 differs from it only in the log's handling of a full disk. The machines and the load are those of that file.

The sections marked *final code* replace the older ones below them. They are from 7914a0a and 80070ec, which differ only in the repository's sweep.

## Final code: latency across snapshots (7914a0a, alternating with `baseline`)

The command is that of the next latency section. Every run is listed, in ms, and all 30 snapshots of each completed at the first attempt and passed the checker.

| Figure | Baseline | Final | Final, with reads: writes | Reads |
|---|---|---|---|---|
| Quiet p99 | 7.85; 5.78; 8.60 | 7.21; 5.51; 6.94 | 5.94; 5.45; 6.17 | 2.62; 2.40; 2.85 |
| p99 between snapshots | 6.32; 5.04; 8.97 | 4.94; 4.29; 6.02 | 5.32; 6.18; 5.18 | 2.60; 2.80; 2.48 |
| Barrier-window p99 | 7.72; 5.68; 10.8 | 5.33; 4.63; 6.33 | 5.17; 5.12; 5.61 | 2.60; 2.58; 2.51 |
| Export-window p99 | 9.13; 6.85; 13.1 | 5.29; 4.54; 6.51 | 5.04; **6.05**; 4.82 | 2.63; **2.85**; 2.53 |
| Slowest | 296; 56.7; 37.4 | 19.7; 23.8; 21.0 | 18.6; 18.4; 18.4 | 24.0; 23.1; 35.2 |
| Longest hold of all | 4.85; 2.08; 4.24 | 3.05; 1.42; 2.14 | 2.07; 3.63; 2.43 | |
| Peak zipfian writes/s | 836,000; 911,000; 702,000 | 1,536,000; 1,524,000; 1,477,000 | | |
| Seconds that the CPUs waited for the host | 30; 2; 250 | 13; 56; 134 | | |

In the run that missed the export goal, the time between snapshots was as slow as the export window. Every p99 of writes is higher than at 6783d28
(barrier window 4.54), on another host; the two were not run side by side.

## Final code: peers, workloads and failures (80070ec)

Three rounds on one idle machine, each of `peers/`, then `workloads/`, then `failures/`. Every run is listed. The first two workload rows are from the section above.

| Figure | Stillpoint | Valkey | etcd |
|---|---|---|---|
| Peak writes/s, pipelined | 2,189,000; 1,836,000; 2,025,000 | 789,000; 814,000; 971,000 | 21,400; 21,900; 23,900 |
| Writes per server CPU-second there | 128,000; 124,000; 126,000 | 60,400; 70,800; 80,000 | 2,810; 3,030; 3,220 |
| Peak writes/s, 768 connections with one write each | 131,000; 152,000; 135,000 | 75,800; 74,200; 75,100 | |
| The same with 3,072 connections | 276,000; 284,000; 316,000 | 114,000; 118,000; 120,000 | |
| Quiet p99 at 10,000 writes/s on 3.5 M keys, ms | 2.53; 2.51; 2.64 | 5.61; 6.28; 5.96 | |
| p99 during a full snapshot, ms | 2.81; 2.81; 2.99 | 11.1; 13.3; 13.6 | |
| Duration of that snapshot, s | 24.9; 24.9; 24.9 | 2.29; 2.41; 2.2 | |

| Workload | Per second | p99 ms |
|---|---|---|
| SET at the baseline | 836,000; 911,000; 702,000 | 38.1; 31.9; 43.4 |
| SET | 1,536,000; 1,524,000; 1,477,000 | 19.5; 20.1; 19.9 |
| SET with TLS and authentication | 1,407,000; 1,394,000; 1,361,000 | 20.6; 21.6; 21.5 |
| SET, uniform keys | 1,256,000; 1,433,000; 1,435,000 | 26.1; 22; 22.2 |
| SET, insert-only | 908,000; 964,000; 856,000 | 70.7; 68.7; 98.2 |
| SET, 64 bytes | 1,702,000; 1,840,000; 1,810,000 | 19.7; 18.2; 18.7 |
| SET, 100 KB | 5,800; 5,460; 5,380 | 32.8; 36.8; 37 |
| SET beside as many GETs (p99 87.3 ms), data 4.4 times `--memory`, page cache unlimited | 264,000; 283,000; 286,000 | 117; 65.4; 75.6 |
| GET | 1,735,000; 1,657,000; 1,879,000 | 5.69; 6.47; 5.13 |
| MGET of 10 keys | 380,000; 434,000; 540,000 | 7.15; 6.39; 5.44 |
| SCAN of 100 keys | 27,200; 29,000; 30,200 | 5.88; 5.22; 4.79 |
| TXN with one merchant account in half of the transfers; 6 nodes, 512 outstanding | 34,600; 32,400; 37,100 | 20.9; 23.3; 19.7 |

| Failover, ms | Any node | The coordinator |
|---|---|---|
| SIGKILL | 51; 38; 60 | 67; 37; 22 |
| SIGSTOP | 957; 862; 967 | 958; 989; 983 |
| Partition | 937; 960; 965 | 966; 968; 961 |

- The unpipelined goal at 768 connections, borderline before, is now missed: 1.73, 2.04 and 1.80 times Valkey in the three rounds.
- Offered twice its peak, the cluster kept 92, 85 and **71%** of it, at 459, 474 and 428 MiB of 512. It kept 92% in the one earlier run. The
  [smaller engine share](memory-budget.md) may be a cause; that was not compared side by side.
- `windows/secured` ran once: p99 7.86 ms quiet, 5.51 between snapshots, 5.48 at the barrier and 5.70 during export; 3,944 writes per CPU-second, against 4,214 without security on another host.
- Not repeated for lack of time: etcd's snapshot, the plots, and `large-data/` at 12 GB.

## Latency across snapshots (6783d28, alternating with `baseline`)

`go run ./benchmarks -repeats 1 '^(windows/(writes|reads)|workloads/zipfian)$'`, each commit with its own generator, both built without cgo.
Every run is listed, in ms. All 30 snapshots of each completed at the first attempt and passed the checker.

| Figure | Baseline | Release |
|---|---|---|
| Quiet p99 | 9.56; 19.2; 6.20 | 5.25; 5.24 |
| p99 between snapshots | 6.76; 5.28; 4.86 | 4.78; 4.43 |
| Barrier-window p99 | 8.17; 6.07; 5.87 | 4.54; 4.54 |
| Export-window p99 | 9.49; 7.45; 7.10 | 4.62; 4.64 |
| Slowest write | 284; 53.6; 49.5 | 24.4; 29.2 |
| Read p99: quiet, between, barrier, export | | 2.31, 2.50, 2.57, 2.60; 2.56, 2.51, 2.47, 2.62 |
| Peak zipfian writes/s | 849,000; 870,000; 907,000 | 1,564,000; 1,548,000 |

The release has two runs, not three. Its first reached the 400 s limit before it printed anything; the others took 399 s. The limit
assumed exports as fast as before the [slow start](background-pacing.md), which was a wrong guess. The baseline's first run had much CPU wait on its host.

## Peers and workloads (6783d28)

[docs/performance.md](../docs/performance.md) has the medians and ranges. The pipelined peak was 1.95 M writes/s (2.22 times Valkey), where an earlier
run on another machine gave 2.18 M (2.37). Against [final-figures.md](final-figures.md), inserts and data larger than memory gained, but unpipelined
writes (163,000 to 138,000/s; Valkey 72,700 to 67,700), 64-byte and 100 KB values, GET and MGET are 10 to 23% lower, and SET p99 beside disk reads rose from 11 to
68 ms. The hosts differed, and the servers are now built without cgo.

So the two builds were run alternately on one idle machine, each with its own generator. Most of the difference was the host.

| Per second | 8034bdf, with cgo | 0e5f6b8, without | Ratio of medians |
|---|---|---|---|
| Unpipelined SET | 157,000; 171,000; 165,000 | 154,000; 158,000; 150,000 | **0.94** |
| SET, 64 bytes | 1,555,000; 1,679,000; 1,752,000 | 1,925,000; 1,902,000; 1,835,000 | 1.13 |
| SET, 100 KB | 5,720; 6,110; 5,870 | 7,300; 6,680; 5,500 | 1.14 |
| GET | 1,710,000; 1,734,000; 1,710,000 | 1,966,000; 1,899,000; 1,884,000 | 1.11 |
| MGET | 542,000; 562,000; 570,000 | 437,000; 544,000; 513,000 | **0.91** |

The two losses are probably real, although the ranges touch. Their cause was not found: reading the changes of the read path showed no added work, and no
bisection was run. The higher SET p99 beside disk reads was not repeated here. [reads-from-disk.md](reads-from-disk.md) had measured it side by side: writes
run twice as fast in that closed loop, and now wait for flushes.

## 1,000 processes (67e3757, one run each)

    go test ./test/membership -run '^$' -bench Scale/nodes=1000 -benchtime 1x
    go test ./test/snapshot -run '^$' -bench Scale/nodes=1000 -benchtime 1x -timeout 0 -rate 500 -threads 1 -v

| Figure | Result |
|---|---|
| Start; restart of all nodes; 5% more nodes | 11 s; 31 s; 35 s |
| Idle resident memory: median, largest | 57, 87 MB (11 and 41 MB anonymous). It was 55 and 78. |
| Snapshots | 100 COMPLETE and checked, 98 at the first attempt |
| Longest hold: median, worst | 21.7, 51.9 ms |
| Median phases, ms | PREPARE 53, ACQUIRE 13, CUT 8, VALIDATE 66, EXPORT 1,124, COMMIT 4,622 |
| Write p99 (slowest), ms | quiet 4.7 (21), barrier 26 (66), export 5.9 (1,109) |

The five slowest writes, of 429 to 1,109 ms, all went to shards that the coordinator led, during EXPORT or COMMIT. Two of the three failed
attempts lost their coordinator. So making its loops over the shard tables yield (64ce4d7) did not solve the problem at this size. The
coordinator has one thread under `dev`.

At 400 nodes (19d44ef, `-rate 2000`), 100 of 100 snapshots passed at the first attempt, with a median longest hold of 7.9 ms. Write p99 (slowest) was
2.4 (6.5) ms quiet, 8.0 (48) in the barrier window and 3.3 (198) in the export window. Again the five slowest writes went to the coordinator's shards,
during COMMIT. A 12 s CPU profile of that coordinator, in a second run, had 3.8 s of samples:

| Cumulative share | Work |
|---|---|
| 21% | Staging the manifest, in COMMIT |
| 13% | Planning each member's export |
| 15%, 14% | Encoding and decoding shard tables, within those two; zstd's `EncodeAll` alone is 11% |
| 8% | Garbage collection, 19 cycles on a heap of 35 to 40 MB |

I had guessed garbage collection, which is the smaller part. Not tried: compressing the tables in pieces that yield, a second thread for
system-group voters, and leading no shard on the coordinator of a large cluster.

## Failures and overload (19d44ef, one run, the development machine)

| Figure | Result |
|---|---|
| Failover of any node, and of the coordinator, ms | kill 15, 17; freeze 912, 812; partition 939, 998 |
| Kill at 1.12 M writes/s | Other shards' p99 31.4 ms against 28.8; failover 105 ms; backlog gone 37 ms later |
| Twice the peak offered | 1,022,000 writes/s against a peak of 1,106,000; 489 MiB of 512 |
| `-gigabytes 6 large-data/node`, 8-core VM | Write p99 1.34 ms quiet, 1.41 in both windows; hold 0.12 ms; restart 4.1 s; 464 MiB with a budget of 440 |

## Checks (19d44ef, 8-core VMs)

| Check | Result |
|---|---|
| Simulator: 14 ranges of 72,000 seeds, starting every 100,000 from 20,000,000 | All 1,008,000 passed, with about 109,000 restores |
| `go test ./test/faults -seed 0 -duration 4m`, three runs, one with `-secure` | Passed: 560 faults, 574 snapshots, 64 restores |

The soak of one hour and the runs on 400 and 990 machines were not repeated on this code.

## Two failures on the way

- **A cluster was reported healthy too early.** A shard that grew from two voters to three counted as replicated before the followers knew
  of the change, and a kill at that moment left it without a leader. One run of the restore tests found it; d84c8ba fixes it.
- **A completely full disk stopped the server**, in 12 of 37 runs of the promise check and in none before the second round. The log had always
  treated `ENOSPC` as fatal; why it now met that error was not established. Repeating the whole `Append` was rejected: it could rotate
  first, and leave a copy of the frame in the previous segment. The log repeats only the failed write or the preparation, which are
  idempotent (19d44ef). After that, 40 full-disk faults stopped no server.
