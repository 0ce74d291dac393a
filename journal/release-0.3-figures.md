# The figures of 0.3.0

0.3.0 beside 0.2.1 (d1f43de) and the [baseline](baseline.md) (ad45c81). Each series ran on a fresh machine with 32 AMD EPYC vCPUs and one virtual disk, and alternated its builds.
Cells list every run in order. Other tenants of the host delayed the CPUs by up to 123 s in a round of 100 to 260 s, so differences below a tenth mean little.
0.2.1 ran under the generator of 0.3, except in the full restore. The baseline ran under its own, and has no payment workload.

## Goals

| Goal | Measured | Commit | Met |
|---|---|---|---|
| **Overload and scale** | | | |
| At three times the capacity, serve 90% | 94 [92.5-98.6]% with the CPU as the limit. Disk and packets as limits were not remeasured. | 2c630fd | For the CPU |
| No election; snapshots within 10 s; normal after 3 s | 0; 0; 0 elections; 3.7 [3.3-4.9] s; 2.3 [1.9-2.3] s, after 8 s of excess | 2c630fd | Yes |
| Beside a flood, 95% of the goodput at a p99 under 100 ms | 100 [99.9-100]%; 154 [149-171] ms | 2c630fd | Not the p99 |
| Scans at most double the p99 | 1.5 times | 2c630fd | Yes |
| A hot node at 1.3 times the mean CPU within 30 s, or 60 s if replicas move | [1.02 after 30 s on 3 nodes; 1.2 after 40 s on 6](placement-by-load.md) | 8159944 | Yes |
| 20,000 credits a second to one account | [No failure at that rate](placement-by-load.md) | 8159944 | Yes |
| 400 processes carry 8,000 transfers a second | [The generator fell behind, and a snapshot timed out.](wake-ups-and-packets.md) | 64082ab | No |
| 400 servers carry 500,000 a second without a failure | [444,000, overloaded. At 300,000, 2,258 requests failed.](peak-on-400-servers.md) | 9e66c29 and an unreleased admission | No |
| There, a barrier p99 within 1.25 times the quiet one | 1.75 times, at 300,000 | The same | No |
| A third fewer packets | 5,960 a second against 8,250 at 300,000, on other VMs: 28% | The same | No |
| Four faults and a restore at that load | Only on 16 servers: it recovered and passed the checker. 13,982 and 3 payments failed, and without a fault 0 and 3,124. | f4a215d; eb2595a | No |
| 1,000 machines | Not run | | No |
| **The cost of a transfer** | | | |
| 3 nodes at the peak: 3 times the rate, and per CPU-second | 1.2 and 1.3 times | f34604f | No |
| 24 and 48 nodes: 3 times per CPU-second | 1.2 times on 48; 24 not remeasured | f34604f | No |
| 12 nodes: 1.5 times, with no higher p99 | 0.99 times; 9.0 against 9.3 ms | f34604f | Only the p99 |
| 20 minutes at 20,000 a second level off | Only 8 minutes ran. The cost rose 1.04 times, and the p99 did not rise. | f34604f | Not shown |
| 1,000 log bytes; 400 stored bytes; 10 allocations | 1,060; 993; 9.7 | f34604f | Only the allocations |
| 5 times PostgreSQL with 512 in flight | 3.2 times | ceab31a | No |
| A `GET` beside a frozen node within 100 ms | [All on 5 nodes; on 16, 87 of 83,283 took up to 175 ms.](reads-beside-a-straggler.md) | Early 0.3 | Nearly |
| Nothing else over 10% worse | See [what got worse](#what-got-worse). Large transactions and reads from disk were not compared. | | No |
| **Restore and the past** | | | |
| In place within 10 s, and 1.5 times that at ten times the data | 1.7 s at 1 GB, 1.7 s at 10 GB | 170ccae | Yes |
| The same on one node of 30 GB | 18.3 s | 2c630fd | No |
| It reads at most 5% | 1.2% and 0.098% | 170ccae | Yes |
| The undo is as fast | 2.1 and 1.7 s | 170ccae | Yes |
| The same with 50 ms of S3 latency | [9.4 s; undo in up to 12.3 s](checks-after-a-restore.md) | Early 0.3 | Not the undo |
| 400 processes within 10 s, refusing for 3 s | 17.5 s; 9.0 s | 170ccae | No |
| Checkpoints raise the p99 by under 10% | [24, 69 and 32 ms against 20, 21 and 31](checkpoints.md), on four shared cores | Early 0.3 | Not shown |
| A recovery point within 10 s, after uploading at most 5% | At once after a full restore; [0.6 s and 29 KB of 290 MB in place](cuts-after-a-restore.md) | 170ccae; early 0.3 | Yes |
| A full restore at 80% of the limit, with 6.4 MB a request | 0.37 of the disk; 0.76 of a bucket, with 4.85 MB at 1.5 GB of data | 170ccae | No |
| `revert` of a million keys in a minute, at twice the p99 | 50.1 s; 1.1 times | ceab31a | Yes |
| `feed` at 500,000 keys a second; a cut within 1 s | 2.3 million; at most 0.49 s from the cut itself | ceab31a | Yes |
| `snapshot serve` within 2 s, and then 1 ms | 36.6 ms at a million keys; a mean of 0.14 ms | ceab31a | Yes |

## Payments

The commit is f34604f. `benchmarks/transferprofile/measure.py NAME --no-profile --warmup 3 --window 8`, with `--nodes` and `--bench`. The window is 5 s for 512 in flight and for the hot account,
which has `--rate 8000 --hot-fraction 0.3 --hot-rate 8000`. The peaks have `--peak --concurrency 8192`.

| Nodes, load | Build | Transfers/s | CPU, µs | p99, ms |
|---|---|---|---|---|
| 3, peak | 0.2.1 | 117,000; 137,000; 137,000 | 192; 176; 176 | 99.6; 69.1; 70.7 |
| | 0.3 | 170,000; 175,000; 170,000 | 139; 137; 141 | 55.3; 57.1; 59.7 |
| 3, 512 in flight | 0.2.1 | 43,000; 43,400; 44,500 | 382; 386; 385 | 18.4; 18.0; 17.5 |
| | 0.3 | 51,800; 54,400; 52,600 | 379; 362; 380 | 14.9; 13.3; 14.7 |
| 3, hot account | 0.2.1 | 8,000 | 962; 874; 938 | 9.7; 8.6; 9.0 |
| | 0.3 | 8,000 | 950; 936; 987 | 7.6; 6.8; 7.5 |
| 12 | 0.2.1 | 15,000 | 1,260; 1,270; 1,290 | 9.7; 9.3; 9.3 |
| | 0.3 | 15,000 | 1,280; 1,240; 1,300 | 9.0; 9.3; 8.8 |
| 48, peak | 0.2.1 | 34,400; 50,500; 52,200 | 754; 512; 497 | 442; 243; 239 |
| | 0.3 | 56,500; 60,400; 57,500 | 451; 421; 445 | 227; 197; 209 |

Runs on a busy host had shown p99s of 29 against 18 ms on 12 nodes, and 681 against 251 ms on 48. The first did not recur, and the second ended with the new admission.
These runs came before the final code:

| Nodes, load | Build | Transfers/s | CPU, µs | p99, ms |
|---|---|---|---|---|
| 12 | 0.2.1 | 15,000 | 1,210; 1,270; 1,230 | 18.1; 9.5; 10.6 |
| | dfd35da | 15,000 | 1,250; 1,190; 1,280 | 9.6; 11.4; 8.1 |
| 48, peak | 0.2.1 | 34,500; 46,600; 51,300 | 730; 544; 498 | 400; 424; 276 |
| | dfd35da | 54,800; 54,700; 62,700 | 463; 444; 407 | 526; 511; 287 |
| 3: peak / 512 in flight / hot account | 0.2.1 | 108,000 / 42,800 / 8,000 | 199 / 387 / 898 | 118 / 19.2 / 8.4 |
| | 2c630fd | 173,000 / 56,200 / 8,000 | 136 / 351 / 896 | 56.4 / 13.7 / 6.1 |

One run of f34604f on 3 nodes had `--rate 20000 --series-interval 120s` and `--window 118 --windows 4`:

| Minutes | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 |
|---|---|---|---|---|
| CPU for each transfer, µs | 641 | 649 | 649 | 665 |
| Engine writes for each, bytes | 1,645 | 1,870 | 2,118 | 2,249 |
| p99, ms | 8.6 | 8.2 | 7.9 | 8.2 |

## Other loads

| Scenario, commit | Figure | Baseline | 0.2.1 | 0.3 | Peer |
|---|---|---|---|---|---|
| `workloads/zipfian`, dfd35da | Million/s | 0.81; 0.84; 0.83 | 1.3; 1.4; 1.4 | 1.5; 1.4; 1.7 | |
| | Per CPU-second | 40,100; 41,600; 40,900 | 86,200; 92,800; 90,600 | 90,500; 95,200; 99,400 | |
| | p99, ms | 41.1; 36.3; 37.8 | 24.9; 23.8; 23.5 | 20.3; 23.2; 18.3 | |
| `workloads/get`, dfd35da | Million/s | 0.59; 0.73; 0.67 | 1.7; 1.7; 1.7 | 1.6; 1.6; 1.7 | |
| | p99, ms | 20; 15.6; 17.6 | 6.5; 6.4; 6.3 | 6.1; 6.1; 5.9 | |
| `workloads/scan`, dfd35da | Million keys/s | | 2.4; 2.6; 3.0 | 2.4; 2.6; 2.4 | |
| | p99, ms | | 6.4; 5.1; 5.0 | 5.2; 5.2; 6.9 | |
| `peers/pipelined`, ceab31a | Million/s | | | 1.3; 1.3; 1.3 | Valkey: 0.77; 0.97; 0.92 |
| | Per CPU-second | | | 73,500; 69,900; 72,400 | 59,700; 76,600; 74,400 |
| | p99, ms | | | 143; 148; 140 | 380; 295; 258 |
| `peers/unpipelined`, ceab31a | Per second | 143,000; 156,000; 150,000 | 141,000; 151,000; 149,000 | 141,000; 173,000; 167,000 | Valkey: 68,800; 74,300; 76,900 |
| | Per CPU-second | 10,100; 10,400; 10,000 | 11,800; 12,500; 12,100 | 11,800; 12,800; 12,600 | 13,800; 14,600; 15,000 |
| | p99, ms | 11.1; 9.9; 10.2 | 9.4; 10.5; 8.8 | 13.3; 7.9; 8.3 | 25; 20.9; 21.1 |
| `peers/transfers`, ceab31a | Per second | | 57,200; 61,600; 58,900 | 68,300; 70,300; 71,900 | PostgreSQL: 21,100; 22,600; 22,100 |
| | Per CPU-second | | 3,510; 3,640; 3,500 | 3,990; 4,200; 4,200 | 1,390; 1,470; 1,420 |
| | p99, ms | | 17.1; 16.2; 16.7 | 14.2; 14.3; 13 | 64.3; 61.4; 63.6 |
| `peers/transfers-merchant`, ceab31a | Per second | | | 55,800; 66,800; 66,300 | PostgreSQL: 3,300; 4,020; 4,030 |
| | p99, ms | | | 16.9; 15; 14 | 3,270; 2,620; 2,570 |
| 20,000 `SET`s/s and ten snapshots on 12 nodes, ceab31a | Quiet p99, ms | 4.7; 4.3; 4.2 | 4.0; 4.5; 4.5 | 5.6; 5.8; 4.5 | |
| | Barrier p99, ms | 5.9; 5.4; 5.7 | 4.7; 4.4; 4.5 | 4.7; 4.7; 4.7 | |
| | Export p99, ms | 8.1; 8.0; 7.0 | 5.4; 5.1; 5.3 | 5.7; 5.9; 5.4 | |
| | Longest hold, ms | 2.7; 1.6; 2.2 | 1.8; 1.8; 1.6 | 1.6; 1.9; 1.9 | |
| | Per CPU-second | 1,980; 2,090; 2,070 | 2,440; 2,490; 2,410 | 2,610; 2,630; 2,530 | |
| `restore/90-shards` at 3 GB, 170ccae | MB/s | | 895; 805; 863 | 518; 530; 534 | |
| | Of the disk | | 0.58; 0.58; 1.0 | 0.39; 0.36; 0.37 | |

The baseline's `workloads/` rows come from another series than their neighbours. The baseline takes no recovery points.

## Only 0.3

| Scenario | Runs |
|---|---|
| 15,000 payments/s and ten snapshots on 12 nodes, f34604f: quiet p99; barrier p99; longest hold, ms | 10.4; 10.4; 9.7 / 10.3; 9.8; 9.8 / 3.5; 2.6; 3.2 |
| The same at 2c630fd, one run | 8.1 / 9.4 / 2.9 |
| `overload/beside-scans`: p99 without and with scans, ms | 4.1; 3.9; 4.5 / 5.1; 6.2; 6.6 |
| `overload/immediate-resends`: % of the peak; slowest snapshot, s; normal after, s | 92.5; 94; 98.6 / 4.9; 3.3; 3.7 / 1.9; 2.3; 2.3 |
| `overload/beside-a-flood`: % served; p99, ms | 99.9; 100; 100 / 154; 149; 171 |
| One more run of the last two, at f34604f | 91.6 / 3.7 / 2.4; 100 / 182 |
| `restore/in-place`, 1 GB: restore; refused; undo; refused, s | 1.6; 2.1; 1.7 / 0.30; 0.28; 0.30 / 2.1; 1.6; 2.5 / 0.44; 0.29; 0.29 |
| The same, 10 GB | 1.7; 1.6; 1.7 / 0.39; 0.33; 0.37 / 1.7; 1.7; 1.7 / 0.30; 0.31; 0.30 |
| `restore/in-place-1-node`, 30 GB | A first run failed in the initial full restore, and I lost its message. Its three copies would exceed the 78 GB of free disk. With the seed in memory: restore 18.3 s; undo 18.6 s; refused 0.26 s. With one replica, staging reads the whole checkpoint. |
| `restore/400-processes`: staging; fenced; starting, s | 7.3 / 1.3 / 7.8 |
| `restore/s3`, 1.5 GB: of the bucket | 0.77; 0.76; 0.76 |
| `failures/failover` of a member, then of the coordinator: kill; freeze; partition, ms | 62; 47; 54; 62; 49; 57 / 996; 931; 835; 945; 920; 1,070 / 897; 912; 915; 1,150; 989; 1,040 |
| `feed`: million keys/s; longest delay, s | 2.7; 2.1; 2.3 / 0.40; 0.39; 0.49 |
| `revert`: s; p99 before and during it, ms | 50.1; 50.1; 50.1 / 5.6; 5.6; 6.3 / 6; 6.3; 6.9 |
| `snapshot serve`: first; new key; repeated, ms | 36.6; 39; 36.3 / 0.56; 0.56; 0.56 / 0.12; 0.14; 0.15 |

## What got worse

- **A full restore takes 1.6 times as long.** It now [uploads the next recovery point](cuts-after-a-restore.md) before it ends, here to the same disk.
- Under `SET`s on 12 nodes, the quiet p99 is 1.2 times that of 0.2.1, and the median hold 1.4 against 1.1 ms. The barrier-window p99 is the same. I did not isolate the cause.
- With 65,536 pipelined `SET`s, 0.3 served 1.3 million a second, and [0.2.1 about 1.8 in earlier runs](runs-of-0.3.md). With 16,384 in flight, 0.3 is not slower.
- [The first scans of a group](tiered-compaction.md#what-it-costs) take up to twice as long in a microbenchmark, which I did not repeat. `workloads/scan` is within the range of 0.2.1.
- The slowest transfer of a run on 12 nodes took 44 to 50 ms, against 18 to 21. Only 0.3 flushes within those runs, which may be the cause.
