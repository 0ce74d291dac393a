# The figures that 0.1 published

This is the performance page of 697fce8, without its plots. "Current" means that commit. [release-figures.md](release-figures.md) lists the
single runs, and [figures-of-0.2.md](figures-of-0.2.md) has the next release.

Unless a section says otherwise: three replicas, default settings, 24-byte keys and 200-byte incompressible values, zipfian 0.99
over 1 M keys, on one idle machine with 32 AMD EPYC vCPUs and one virtual disk, which all servers and the generator share. A cell
with a range is the median [range] of three runs; one without is a single run. Latency is open-loop, from the intended send time to
the final reply. [benchmarking.md](../docs/benchmarking.md) defines the windows. *Baseline* is the tag `baseline`.

## Latency across snapshots

`go run ./benchmarks '^windows/'`: 12 nodes, 360 shards, 45,000 writes/s, 30 snapshots a run. All of them completed at the first
attempt and passed the checker.

| ms | Baseline | Current | Goal |
|---|---|---|---|
| Quiet p99 | 7.85 [5.78-8.60] | 6.94 [5.51-7.21] | |
| p99 between snapshots | 6.32 [5.04-8.97] | 4.94 [4.29-6.02] | |
| **Barrier-window p99** | 7.72 [5.68-10.8] | **5.33 [4.63-6.33]** | 1.25 times quiet: met, 0.74 to 0.91 |
| Export-window p99 | 9.13 [6.85-13.1] | 5.29 [4.54-6.51] | 1.1 times quiet: met, 0.73 to 0.94 |
| Slowest write | 56.7 [37.4-296] | 21.0 [19.7-23.8] | 100: met |
| Median longest hold | 1.10 [1.07-1.48] | 1.07 [0.92-1.17] | |
| With 5,000 reads/s added: read p99, quiet | | 2.62 [2.40-2.85] | |
| Read p99 between snapshots | | 2.60 [2.48-2.80] | |
| Read p99 in the barrier window | | 2.58 [2.51-2.60] | 1.1 times quiet: met, 0.88 to 1.08 |
| Read p99 in the export window | | 2.63 [2.53-2.85] | 1.1 times quiet: 0.89, 1.00, and **missed** once, 1.19 |
| Write p99 in the export window of those runs | | 5.04 [4.82-6.05] | 1.1 times quiet: 0.78, 0.85, and **missed** once, 1.11 |

The quiet period follows a preload, and its writes are usually slower than those between snapshots. Against the time between snapshots, both
windows are within 1.09 times in every run, for writes and for reads. The price is time: under write load an export starts at 4 MiB/s, so these 30
snapshots take about twice as long as the baseline's. With TLS, authentication, signing and encryption, one run on another machine
had a p99 of 7.86 ms quiet, 5.48 in the barrier window and 5.70 in the export window, and took 7% more CPU.

## Peers

`make bench-peers`: the same generator, alternately. Stillpoint has 3 nodes and 90 shards. Valkey 9.1.0 is a cluster with two
replicas, `appendfsync always` and `WAITAOF 1 1`, at its best measured process count, with all data in memory. etcd 3.7.4 has three members.

| | Stillpoint | Valkey | etcd | Goal |
|---|---|---|---|---|
| Peak writes/s, pipelined | 2,025,000 [1,836,000-2,189,000] | 814,000 [789,000-971,000] | 21,900 [21,400-23,900] | Twice Valkey: met, 2.49 |
| Writes per server CPU-second there | 126,000 [124,000-128,000] | 70,800 [60,400-80,000] | 3,030 [2,810-3,220] | At least Valkey: met, 1.78 |
| Peak writes/s, 768 connections with one write each | 135,000 [131,000-152,000] | 75,100 [74,200-75,800] | | Twice Valkey: **missed**, 1.80 |
| The same with 3,072 connections | 284,000 [276,000-316,000] | 118,000 [114,000-120,000] | | met, 2.42 |
| Quiet p99 at 10,000 writes/s on 3.5 M keys, ms | 2.53 [2.51-2.64] | 5.96 [5.61-6.28] | 43.8 [39.4-51.3] | |
| p99 during a full snapshot, ms | 2.81 [2.81-2.99] | 13.3 [11.1-13.6] | 269 [207-368] | A fifth of Valkey: **missed**, 0.21 |
| Duration of that snapshot, s | 24.9 [24.9-24.9] | 2.29 [2.2-2.41] | 3.5 [3.4-3.6] | |

At the pipelined peak, Stillpoint and Valkey each get 16 connections per node. etcd's last three rows are from earlier runs, in which, with four times as many
writes outstanding, Valkey reached 1,049,000/s at a p99 of 1.6 s. Neither peer's snapshot is one instant across shards.

## Other workloads

`go run ./benchmarks '^workloads/'`: closed loop for 8 s on 3 nodes and 90 shards. Rows after the second are from another machine of that size.

| Workload | Per second | Per server CPU-second | p99 ms |
|---|---|---|---|
| SET at the baseline | 836,000 [702,000-911,000] | 40,800 | 38.1 |
| SET | 1,524,000 [1,477,000-1,536,000] | 117,000 | 19.9 |
| SET with TLS and authentication | 1,394,000 [1,361,000-1,407,000] | 96,900 | 21.5 |
| SET, uniform keys | 1,433,000 [1,256,000-1,435,000] | 85,100 | 22.2 |
| SET, insert-only | 908,000 [856,000-964,000] | 65,900 | 70.7 |
| SET, 64 bytes | 1,810,000 [1,702,000-1,840,000] | 128,000 | 18.7 |
| SET, 100 KB | 5,460 [5,380-5,800] | 830 | 36.8 |
| SET beside as many GETs (p99 87.3 ms), data 4.4 times `--memory`, page cache unlimited | 283,000 [264,000-286,000] | 12,000 | 75.6 |
| GET | 1,735,000 [1,657,000-1,879,000] | | 5.69 |
| MGET of 10 keys | 434,000 [380,000-540,000] | | 6.39 |
| SCAN of 100 keys | 29,000 [27,200-30,200] | | 5.22 |
| TXN with one merchant account in half of the transfers; 6 nodes, 512 outstanding | 34,600 [32,400-37,100] | 1,870 | 20.9 |

Reads of data larger than memory are the weakest case. TLS and authentication cost 9% of the peak and 17% of the writes per CPU-second. At 2,000/s, a transfer's p99 is
8.97 [8.63-10.1] ms and a SET's 1.70 [1.58-1.79] ms: 5.0 to 5.9 times, which **misses** the goal of 4. Offered twice its peak, a cluster with `--memory 512MiB` kept
85% [71-92%] of its throughput, and its largest node used at most 474 MiB.

## Failures

`go run ./benchmarks '^failures/'`: the time until all of the node's shards take writes again, on 6 nodes.

| Fault | Any node, ms | The coordinator, ms | Goal |
|---|---|---|---|
| SIGKILL | 51 [38-60] | 37 [22-67] | 500: met |
| SIGSTOP | 957 [862-967] | 983 [958-989] | 1,500: met |
| Partition | 960 [937-965] | 966 [961-968] | 1,500: met |

With a leader killed at 70% of peak on 12 nodes, the other shards' p99 was 0.86 to 1.18 times quiet (goal 2). The failover took 99 [68-99] ms, and the
backlog was gone 21 [20-36] ms later.

## Export, restore and auditing

These figures are from earlier commits.

| Measurement | Result | Method |
|---|---|---|
| Increment with 1% of the keys changed | 0.95 times the changed bytes, and no slower on ten times the data | `go test ./internal/backup/export -bench Incremental` |
| Series of 500 snapshots | Uploads 1.6 to 2.7 times the changed bytes; a restore reads at most 1.63 times the live data | `-bench Series`; pack bytes only |
| Unpaced export of 10 GB | 249 to 272 MB per CPU-second; 172 for JSON values (goal 200: **missed** for those) | `-bench Full/10GB`, 8-core VMs |
| Export-window p99 of a full snapshot to S3; disks capped at 100 MB/s, data 4.2 times the memory with page cache | 0.71 to 1.19 times quiet in 10 runs, and **1.36** in one (goal 1.25); up to 1.35 unpaced | Three 4-core VMs, `bench --keys 10000000 --rate 5000 --duration 20s --snapshots 1` |
| The same under saturation | Finishes in 56 to 59 s; 1.10 times quiet, 2.58 with uniform keys | `--peak --concurrency 1024` |
| The same with three servers and a directory repository on one capped disk | 1.5 to 3.1 times quiet (**missed**); 218 to 1,263 times unpaced | 8-core VMs |
| Median longest hold with 10,000 and with 10 M keys | 3.1 and 2.3 ms | The three VMs |
| Restore of 10 GB on three replicas, into 90 shards | 853 [651-911] MB/s, 0.62 to 0.81 of the disk (goal 0.5); 300 MiB a node | `go run ./benchmarks '^restore/'` |
| The same into one shard; and on one replica | 0.72 to 0.88 of the disk; 0.33 (**missed**) | The same |
| `get`, `verify`, `dump` and `diff` of 10 GB | 0.04, 1.8, 3.0 and 2.4 s | Busy machine, files in the page cache |

Increments of keys that are not cached export at about 7,000 keys/s while the pacer is at its floor. On a busy machine, a node that led
11,250 uniform writes/s took longer for each consecutive increment.

## Data on disk

`go run ./benchmarks -gigabytes 12 '^large-data/'`: one node with 12 GB on an 8-core VM.

| Measurement | Result |
|---|---|
| p99 with the page cache evicted, at 11,250/s | GET 4.1 ms, INCRBY 3.9 ms |
| The same for TXN at 3,750/s | 30 ms |
| Uniform overwrites, after 60 s at peak | 451,000/s, at a write amplification of 4.1 that was still rising |
| Hold; resident memory | 0.14 ms; 780 MiB with `--memory 880MiB` |
| Full export of 3.4 GB that is not in the page cache (current code) | 102 [101-104] MB/s |

Except for the last row, these are from an earlier commit, on which a node with 6 GB restarted in 4 s.

One run with 48 GB, on the 32-core machine, took 626,000 to 784,000 uniform overwrites/s for 60 s, at a final p99 of 9.3 ms. Its full snapshot was stopped unfinished
after 415 s, which is **under 116 MB/s**, so hold, memory and restart are unmeasured at that size.

At saturation, the resident size stays within `--memory` from 256 MiB with 200-byte values, and from 1 GiB with 100 KB values. With 4 MiB values it
**exceeds** even the default, by 4%.

## Scale

### Separate machines

Small cloud VMs with a 2 ms round trip, whose traffic passes through user-space tunnels on their own cores, and whose speed varies
by up to a factor of two. The repository is one SeaweedFS volume server. Each row is one run of `stillpoint bench` with several
instances, and at most 4 M keys. Every snapshot passed the checker, and no write failed. The table and its notes are from an earlier
commit, whose hold was limited to 40 ms and whose barrier messages waited behind other work.

| Servers × cores | Shards | Writes/s | Snapshots, at first attempt | Longest hold: median, maximum | p99 ms: quiet, barrier, export | Slowest write: quiet, barrier, export |
|---|---|---|---|---|---|---|
| 12 × 3 | 360 | 45,000 | 12, 12 | 3.7, 8.8 | 12.8, 14.8, 14.1 | 32, 43, 43 |
| 50 × 3 (generators saturated) | 1,500 | 187,500 | 15, 15 | 10.8, 24.3 | 70.5, 77.3, 70.5 | 308, 266, 232 |
| **400 × 3** | 12,000 | **1,500,000** | 32, 31 | 22.5, 37.9 | **18.3, 26.7, 17.2** | 138, 125, 235 |
| 990 × 1 | 16,384 | 100,000 | 25, **14** | 32.2, 41.4 | 40.4, 40.5, 22.9 | 116, 476, 1,894 |

- In the last two rows each generator wrote its own share of the slots (`--local-slots`), and only the causal chains crossed all
  servers. With all 50 generators writing to all 400 servers, quiet p99 was 1.3 s at the same server CPU, which points to the tunnels.
- Writes over 100 ms occur in every window at 400 servers, so that run cannot show that a snapshot never causes one.
- With one core per server, 29 of 54 attempts aborted. On 100 one-core VMs at their peak of 830,000 writes/s, such a build completed 0 of 44
  attempts and the current barrier 16 of 16, with a median longest hold of 41 to 45 ms and a barrier-window p99 of 1.07 to 1.10 times quiet.
  With 100 saturated processes on 8 cores it still completes only 3 of 43.
- While a zone of 133 servers caught up and 8 servers were drained, 12 of 14 attempts aborted. A frozen member, a killed coordinator
  and the loss of the zone each cost one attempt.
- The last snapshot of 400 servers (4 M keys) was restored into 300 in 20 s, with the same content digest.
- At peak, 400 servers took 29.4 M writes/s, which per server is 90% of what 12 took.

### Many processes on one machine

`go test ./test/membership ./test/snapshot -run '^$' -bench Scale -benchtime 1x -timeout 0`

| | 400 nodes, 12,000 shards | 1,000 nodes, 16,384 shards |
|---|---|---|
| Start until every shard serves | 5 to 6 s | 11 to 23 s |
| Idle CPU of a node (goal 1% of a core) | 0.7% | 0.6% |
| Idle resident memory: median, largest node (goal 64 MB) | 57, **70** MB | 57, **86** MB |
| `CLUSTER SLOTS`: new, after rebalancing | 37, 83 kB | 99, 140 kB |
| redis-py connects and writes one key (goal 1 s) | 0.18 [0.16-0.19] s | |
| Load | 2,700 writes/s | 1,100 writes/s (`-rate 500 -threads 1`) |
| Snapshots at the first attempt | 100 of 100 | 99 of 100 |
| Median longest hold (goals 8.6 and 18.4 ms) | 9.2 ms: **missed** | 24.3 ms: **missed** |
| Write p99: quiet, barrier, export | 5.2, 10.0, 5.7 ms | 4.2, 28.6, 13.1 ms |
| Slowest write (goal 100 ms) | 79 ms | 63 ms |
| Slowest of 200 writes/s to one of the coordinator's shards | 72 ms | 55 ms |
| Median duration of COMMIT | 0.32 s | 0.42 s |

Each node has one thread. All snapshots passed the checker. On a busier machine, the slowest write at 400 nodes took 95 ms, so the bound has little room.
About 45 MB of each node's resident memory is the executable, which the processes share. In clusters of 12 and 100 nodes, an idle node used 1.1 to 1.2% of a core.

With chains as long as a large cluster's (12,000 shards on 24 nodes, a piece per shard in each of 70 snapshots, and retention), the coordinator's
slowest write took 31 ms, and it used 390 MiB more than another node.
