# The goals of 0.2, and what was measured

[docs/performance.md](../docs/performance.md) has the methods, and [runs-of-0.2.md](runs-of-0.2.md) the single runs on one machine. The linked entries name
their commits. [figures-of-0.1.md](figures-of-0.1.md) keeps the page of 0.1. The last two sections are earlier runs.

## Transfers

| Goal | Measured | Result |
|---|---|---|
| Barrier-window p99 at most 1.25 times the floor, 400 servers, 500,000 transfers/s | **The cluster collapsed.** At 300,000/s: 85.0 ms against 84.6. On 100 servers at the full rate per server: 84 against 65. One pair each, with the hot shard moved to chosen nodes ([payment-load-at-scale.md](payment-load-at-scale.md), [leaders-by-load.md](leaders-by-load.md)). | Failed |
| Packets per server at most 1.1 times the floor | 1.09 on 400 servers at 300,000/s; 0.95 to 0.97 on 100 | Met at a lower load |
| Three times the peak for a minute: 85% of the peak, the excess refused in 100 ms | 84.6%, and 94% of the excess. On a slow VM 72% and 64%. Behind a capped network 85 to 89%, and 79 to 95%. After a client's pause 30% ([overload.md](overload.md)). | Missed |
| There, no leader lost, snapshots complete, normal 2 s later | No election, all complete, normal within 0.7 s, on three nodes. 400 servers did not recover. | Met on three nodes |
| 512 in flight: 110,000/s, p99 12 ms | 64,700/s, 15.3 ms (0.1: 34,200, 22.0) | Missed |
| Peak: 400,000/s, 18,000 per CPU-second | 181,000/s, 7,230 (0.1: 122,000, 5,660). [transaction-throughput.md](transaction-throughput.md) and [apply-cost.md](apply-cost.md) have the profiles. | Missed |
| p99 twice a SET's at 2,000/s | 2.68; 2.03; 2.06 times | Missed |
| Hot account near zero: 1.5 times the p99 with an ample balance | 8.2 against 7.2 ms | Met |
| A frozen or killed node: 250 ms on a shared connection, twice quiet elsewhere | 179 and 20 ms; unchanged elsewhere | Met |
| Four dense nodes, 15,000 transfers/s: 2.5 times a SET's p99 | 5.3 to 6.6 times ([dense-transfers.md](dense-transfers.md)) | Missed |
| Pipelined SET peak no worse than 0.1 | 1.89 [1.86-2.11] against 2.09 [1.58-2.15] M/s. An earlier comparison gave 2.11 against 2.10. Two of four runs beside Valkey were far slower, one without a known cause. | Within the spread |
| 9,000 SETs per CPU-second at 3,750/s a server | 3,510, against 3,380 for 0.1 ([cpu-per-write.md](cpu-per-write.md)) | Missed |

## Backup

Four dense VMs under the payment load, to S3, in one run ([backup-on-dense-nodes.md](backup-on-dense-nodes.md)).

| Goal | Measured | Result |
|---|---|---|
| Request to COMPLETE in 10 s at p99, also during a rebuild, merge or scrub, and after a bulk load | At most 1.8 s. During the bulk load itself 11.4 s. In the soak 12.2 s at p99, on an overloaded machine. | Met on the VMs |
| The hourly cut within 1 s | 18 ms | Met |
| A lost site loses the last 10 s, at p99 | 5.3 s; 21 s during the bulk load. On 400 servers at 300,000 transfers/s, 11.1 s. | Met on the dense nodes |
| Write p99 1.1 times that without backup | 84 against 96 ms, with much noise | Met |
| First copy at 150 MB/s a node, with p99 within 1.5 times | 33 MB/s on the VMs, which lack CPU time. 110 MB/s at 1.39 times on one machine with a 2 ms round trip ([first-copy.md](first-copy.md)). | Missed |
| Peak within 10% with recovery points | 2% lower on the mean of three pairs, and 15% in the worst | Met on the mean |
| Uploads of 4 times the changes; a restore reads twice the live data | 2.7 times; at most 1.55 times | Met |
| A two-hour soak levels off | Duration, memory, chains and disk use did, on one dense node. The object count rose. | Met |

## Large nodes

| Goal | Measured | Result |
|---|---|---|
| Rebuild or drain at 70% of the network, with p99 within 1.5 times | Rebuild at 61 and 57% (135 and 126 MB/s), p99 2.3 and 1.4 times. Drain at 109 MB/s, 2.7 times ([dense-rebuild.md](dense-rebuild.md)). | Missed |
| A returning node receives only what changed | 0.78 of 9.9 GB | Met |
| 200 small replicas a second | 312; 342; 255 | Met |
| A restore reads at most twice the live data | 14.0 GB for 13.9 | Met |
| Dense restore from S3 at 70% of the slowest resource; 30 TB in 30 minutes | 69% of the network; 34 minutes, extrapolated | Missed narrowly |
| A failed GET is retried, and a repetition keeps what was staged | 22 MB read twice after S3 was killed at 97%. 3.7 GB read after a node was wiped at 72%. | Met |
| A due key or an old id costs work in proportion to what is due | One id costs the same among 2,000 keys and 1.6 M. One key among 1.6 M took 12 ms (78b888c). | Met |
| DBSIZE is paced; `SCAN 0 COUNT 10` in 10 ms after 3.6 M deletions | Paced and incremental. The first SCAN takes 1.7 to 8.3 ms, and a later one took 15 to 171 ms in five of 12 runs ([scan-and-count-cost.md](scan-and-count-cost.md)). | Met, with outliers |
| A billion-key node serves 15 s after SIGKILL | 5.9 s with a cold cache. It ran the whole job ([billion-keys.md](billion-keys.md)). | Met |

## 697fce8 against caa0af4, every run

One idle 32-core machine, the builds in turn, both under the generator of caa0af4. The CPUs waited for their host for 22 s in the first run
of 697fce8 and 13 s in the second of caa0af4, and under 6 s otherwise.

| Load | Figure | 697fce8 | caa0af4 |
|---|---|---|---|
| SET, 2,000/s | p99 | 1.85; 1.50; 1.63 | 2.07; 1.97; 1.95 |
| Transfers, 2,000/s | p99 | 8.67; 6.69; 7.92 | 4.24; 4.20; 4.22 |
| 8,000/s, ample balances | p99 | 13.1; 11.6; 12.0 | 7.98; 7.42; 9.61 |
| 8,000/s, balances of 300 | p99 | 1,971; 732; 1,477 | 10.1; 9.49; 11.3 |
| SET, 11,250/s | Per CPU-second | 3,385; 3,449; 3,452 | 3,730; 3,659; 3,791 |
| Pipelined SET | Thousands a second | 1,616; 2,371; 2,147 | 2,058; 1,923; 2,158 |
| | Thousands per CPU-second | 120; 136; 128 | 113; 114; 118 |
| 512 transfers in flight | Per second | 32,655; 37,742; 36,640 | 55,228; 52,471; 56,809 |
| 8,192 | Per second | 120,835; 135,473; 128,071 | 130,882; 124,839; 125,353 |
| | Per CPU-second | 6,413; 6,599; 6,540 | 6,090; 5,901; 5,847 |
| | Resends | 0; 0; 0 | 2,074; 4,353; 4,612 |
| 8,192, half on a merchant | Per second | 108,427; 113,063; 115,896 | 113,849; 111,377; 113,465 |
| | Resends | 0; 0; 0 | 1,210; 1,266; 1,938 |
| Three times the peak | Per second | 130,416; 140,927; 132,852 | 139,956; 120,980; 126,612 |
| | Resends | 0; 0; 0 | 120,090; 184,145; 189,806 |
| | Timed out | 698,008; 871,260; 781,545 | 832,800; 839,432; 845,967 |

- One run on a busy machine had given only 6,000/s with 8,192 in flight after admission became node-wide. On the idle machine that did not recur.
- The overload run does not separate the builds: 0.1 also keeps its peak for 4 s without a hot account. Its collapses needed a hot account or a saturated network.
- The goals were set against figures of 0.1 from another day: 98,600 transfers/s, and 4,700 SETs per CPU-second. Side by side, 0.1 gave 128,000 and 3,450.
  Against the old figures, 0.2 would have shown a gain at the peak and a loss for SETs, and neither is real.

## 22ab970, every run

Another idle machine of that size. The CPUs waited for their host for at most 12 s in a round. No operation failed.

| Transfers, 8,192 in flight, in turn | caa0af4 | 22ab970 |
|---|---|---|
| Per second | 93,307; 113,462; 123,291 | 154,081; 141,618; 147,823 |
| Per CPU-second | 4,800; 5,342; 5,766 | 6,467; 5,979; 6,225 |
| p99 | 246; 203; 119 | 92; 104; 97 |
| Resends | 14,349; 11,516; 3,965 | 774; 1,307; 711 |

The commits between them include those of [transaction-cpu-cost.md](transaction-cpu-cost.md) and a change to garbage collection, which were not
measured apart. caa0af4 was slower here than on the first machine, so the gain is 30% by this table and 18% against that one.

| Scenario | Figure | Runs |
|---|---|---|
| `payments/mix` | Quiet p99 | 8.09; 7.38; 6.92 |
| | Barrier-window p99 | 9.00; 7.85; 7.29 |
| | Writes per CPU-second | 639; 670; 723 |
| `peers/transfers` | Stillpoint, per second | 56,501; 54,174; 53,470 |
| | PostgreSQL | 24,263; 23,489; 22,908 |
| `peers/pipelined` | Stillpoint, thousands a second | 2,144; 2,097; 2,028 |
| | Valkey | 997; 993; 987 |
| `windows/writes` | p99: quiet, barrier, export, between | 5.64, 5.48, 5.86, 5.43 |
| `restore/90-shards`, 3 GB | MB/s, and the disk's | 1,453 and 2,251 |

`windows/writes`, `failures/failover`, `peers/unpipelined`, `workloads/get`, `workloads/mget` and the restore ran once. For lack of time,
`backup/dense`, etcd, the peers' snapshots, the peers with a merchant account and the plots were not run on this commit.

## Transfers and writes, beside 0.1

Three nodes and 90 shards. The two versions ran alternately under the same generator, each load for 4 s.

    stillpoint dev --nodes 3 --shards 90 --dir ./cluster --server-argument=--transaction-retention=2s &
    stillpoint bench --dir ./cluster --chains 0 --warmup 4s --duration 4s FLAGS

For transfers, `FLAGS` starts with `--workload ledger --opening-balance 1000000`. Each transfer then spans four shards, and half of them
involve one merchant account. The short retention makes the servers reclaim ids during the run.

| Transfer p99, ms | Further flags | 0.1 | 0.2 |
|---|---|---|---|
| 2,000/s | `--rate 2000` | 8.6 [7.8-9.4] | 3.9 [3.5-4.7] |
| 8,000/s, 30% of them on the merchant | `--rate 8000 --merchant-fraction 0.3` | 16.9 [14.4-18.0] | 7.2 [6.3-8.0] |
| The same with nearly empty accounts | and `--opening-balance 300` in place of the above | 759 [691-1,381] | 8.2 [8.2-13.4] |

The closed loops have no merchant: `--peak --concurrency N --accounts 200000 --merchant-fraction 0`.

| Transfers in flight | Figure | 0.1 | 0.2 |
|---|---|---|---|
| 512 | Per second | 34,200 [31,200-36,100] | 64,700 [60,000-66,500] |
| | Per server CPU-second | 3,440 [3,230-3,710] | 4,440 [3,970-4,520] |
| | p99, ms | 22.0 [21.6-27.0] | 15.3 [15.0-15.8] |
| 8,192 | Per second | 122,000 [118,000-132,000] | 181,000 [140,000-206,000] |
| | Per server CPU-second | 5,660 [5,430-5,920] | 7,230 [6,370-8,370] |
| | p99, ms | 110 [108-110] | 79 [70-116] |

| `SET` | Figure | 0.1 | 0.2 |
|---|---|---|---|
| `--rate 2000` | p99, ms | 2.3 [2.0-4.5] | 1.8 [1.7-1.9] |
| `--rate 11250` | p99, ms | 3.3 [2.9-5.2] | 3.1 [2.5-3.1] |
| | Per server CPU-second | 3,380 [3,350-3,380] | 3,510 [3,420-3,540] |
| `--peak --concurrency 65536 --connections 16 --preload` | Millions a second | 2.09 [1.58-2.15] | 1.89 [1.86-2.11] |
| | Per server CPU-second | 122,000 [109,000-123,000] | 114,000 [106,000-120,000] |
| | p99, ms | 63 [63-204] | 68 [68-124] |

`workloads/get` read 1.94 M keys a second at a p99 of 5.3 ms, and `workloads/mget` 5.42 M in groups of ten at 5.4 ms.

## Cost of the fixes of 0.2.1

The same cluster and commands, on another 32-core machine. The versions alternated five times, and each ran these loads in turn on one cluster.
Other tenants took CPU time from half of the runs.

| Load | Figure | 0.2.0 | 0.2.1 |
|---|---|---|---|
| 8,000 transfers/s, 30% of them on the merchant | p99, ms | 9.6 [7.9-15.6] | 10.9 [9.1-69.9] |
| 512 transfers in flight | Per second | 53,700 [39,500-66,000] | 52,300 [33,500-58,000] |
| 8,192 transfers in flight | Per second | 170,000 [86,000-190,000] | 130,000 [94,000-137,000] |
| | Per server CPU-second | 7,310 [4,510-7,620] | 5,170 [4,150-5,340] |
| | p99, ms | 83 [77-192] | 111 [102-147] |
| Peak `SET`s | Millions a second | 1.16 [0.83-1.83] | 0.76 [0.52-0.88] |
| | p99, ms | 175 [89-319] | 538 [332-795] |

The peak of transfers fell when each shard began to log the whole write set of a transaction, which `shard recover` needs to complete it.
Up to 39,000 `SET`s of a run had to be resent with 0.2.0, and 73,000 to 243,000 with 0.2.1. The cause is unknown. On a new cluster, 0.2.1 wrote 1.97 M [1.83-2.03] a second
in three runs of 8 s, at a p99 of 70 ms [69-80].

A snapshot now rereads its pieces. On a busy machine, `snapshot create` took 0.35 s at 10 MB, 2.4 s at 500 MB and 3.9 s at 1.5 GB, against 0.15 s.
The other times until COMPLETE on this page do not include that.

## 0.2.1 beside the checksum, the declared identity and the split packages

The same loads in turn on one cluster, with one build of `bench`. The commits alternated three times; each cell has the runs in order.

| Load | Figure | d1f43de | 2ef9c5a |
|---|---|---|---|
| 8,000 transfers/s, 30% of them on the merchant | p99, ms | 9.8; 8.7; 8.8 | 9.5; 9.9; 11.5 |
| 512 transfers in flight | Per second | 48,000; 60,500; 53,800 | 52,500; 57,600; 48,200 |
| 8,192 transfers in flight | Per second | 111,000; 121,000; 97,000 | 123,000; 126,000; 128,000 |
| | Per server CPU-second | 4,600; 4,840; 4,510 | 4,900; 5,080; 5,250 |
| Peak `SET`s | Millions a second | 1.06; 0.45; 0.50 | 0.41; 0.52; 1.32 |

None of these changes aimed at speed, and the cause of the higher peak was not looked for. The hot account's p99 may be about 1 ms worse.
