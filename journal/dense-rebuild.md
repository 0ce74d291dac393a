# Rebuilding and restoring dense nodes

Four 4-core VMs held 10 GB each in 120 shards, with `--memory 1GiB` in a cgroup of 2,400 MiB. A fifth ran SeaweedFS and the payment
load of 5,000 transfers a second. The servers were 2823af6 with only the changes named here, because stored formats changed meanwhile.

| Limit, with four streams | MB/s |
|---|---|
| Disk: write; read | 2,100 to 3,150; 930 to 2,540 |
| Three nodes sending to one | 222 |
| Every node sending to two others, per receiver | 130 to 213, mean 160 |
| S3, four nodes reading | 456 in all |

The network is a user-space tunnel on the servers' cores. One VM had a third of the others' bandwidth, and later lost 1.5 cores to other
tenants. It was replaced before the rows marked *, which also ran without recovery points, like the first. The variants were not alternated.

## Rebuild and drain

The goal was 200 MB/s or 70% of the network, which is 155, at 1.5 times the quiet p99. **Both are missed.** Latency is the median of
each second's p99, in ms, before and during the operation. Semicolons separate runs.

| Rebuild of a wiped node; each row adds a change | MB/s | p99 |
|---|---|---|
| 2823af6 | 64 | 93 to 108 |
| Moves alternate between senders, go to the emptiest node, and a node that leads nothing is not paced | 110 | 57 to 152 |
| The pacer follows a change of the quiet latency | 91 | 38 to 146 |
| A new replica chooses the least busy voter * | 135; 126 | 55 to 124; 75 to 108 |

| Drain | MB/s | p99 |
|---|---|---|
| The drained node sends | 69 | 45 to 105 |
| It also stops leading at once, and the pacer's change | 85; 109 * | 92 to 182; 56 to 153 |

- Moves started in shard order, and adjacent shards have one leader, so one or two nodes sent while the third idled. The planner also
  preferred known peers to the empty node, and balancing moved those replicas again: 106 moves instead of 90 in its model.
- A failover raises the latency. The pacer took that for congestion, and stayed near its floor for 20 s. In a model with twice the latency,
  the rate went from 21 to 134 MB/s, and the rows of [load-controller.md](load-controller.md) did not change. The VM run showed no gain, because
  one node led 54 shards and sent alone at the end. The last change removed that tail.
- I expected the senders' CPU time to be the limit, and considered shipping sstables. In a profile, sending took 3% of a server's time, and
  receiving 5%. With the tunnel, the senders were 60 to 80% busy, and their pacers allowed 30 to 90 MB/s each. A larger latency
  budget would gain on one goal what it loses on the other.
- The quiet latency is noisy. Seconds with a p99 of 200 ms occur without any transfer, and a run of 70 s with a node down and no rebuild
  had a pooled p99 of 211 ms. The last two rebuilds had 200 and 153, and the last drain 283.

A node that was down for 90 s, while 4 million keys were overwritten, received 0.78 GB. About 0.61 GB of those keys were its own, and it
stored 9.9 GB. All 82 transfers were incremental, and it was ready after 19 s.

## Small replicas

Three nodes on a shared 32-core machine had 2,048 shards, under 3,750 transfers a second. Up to 56 of the 64 transfers waited for the engine's
ingestion lock, since each ingestion syncs the manifest.

| | Replicas a second, the join included |
|---|---|
| One ingestion each | 68; 117 |
| Waiting installations share one | 406 |
| And followers send too | 312; 342; 255 |

## Restore

A recovery point with 13.9 GB of live data took 94 s from S3, and read 14.0 GB. That is 110 MB/s a node, or 69% of the network's mean rate. At that
rate the 225 GB of a node take **34 minutes, by extrapolation**, if the repository delivers 15 GB/s to 400 nodes. The first 40 s of another run had 180 MB/s;
in the last 25 s, two nodes had finished and two still copied. With the slow VM and pacing, a run was cut off after 110 s.

| Fault | Result |
|---|---|
| SeaweedFS killed after 97% of the bytes, and started 2 s later | Complete after 123 s, with 22 MB read twice |
| A node wiped at 72% | The restore failed. Its repetition took 41 s and read 3.7 GB. |

`benchmarks -gigabytes 3 '^restore/90'` from a directory, on an idle 32-core machine, in turn; MB/s and the ratio to the disk:

| Variant | Runs | Peak RSS, MiB |
|---|---|---|
| Paced | 841 (0.35); cut off after 28 s while the host was busy; 1,350 (0.60) | 527 |
| Not paced, since the cluster is empty | 1,082 (0.68); 1,456 (0.71); 1,528 (0.73) | 534 |
| And writeback in steps of 2 MiB (chosen) | 1,507 (1.09); 1,555 (0.72); 1,776 (1.00) | 544 |
| And twice the workers, which exceeds their share of the memory | 1,341 (0.76); 1,850 (1.04); 1,820 (0.98) | 620 |

The disk's own rate varied from 1,385 to 2,432 MB/s, so the ratios above 1 mean little.
