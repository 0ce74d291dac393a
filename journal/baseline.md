# Baseline

The tag `baseline` is commit ad45c81, the first on which the main job ran end to end. No speed work precedes it.

Machine: 32 AMD EPYC vCPUs with one virtual disk, otherwise idle. Servers and generator share it. Three replicas,
24-byte keys, 200-byte incompressible values, zipfian 0.99 over 1 M keys. Cells are the median [range] of three runs of

    go run ./benchmarks -repeats 1 '^(baseline|workloads/zipfian(-12-nodes)?|peers/unpipelined/stillpoint)$'

## 12 nodes, 360 shards, 20,000 writes/s, 30 snapshots

| Figure | Result |
|---|---|
| Snapshots COMPLETE at the first attempt and passing the checker | 30 of 30, in every run |
| Quiet p50, p99 | 2.31 ms [2.28-2.54], 4.67 ms [4.59-5.56] |
| **Barrier-window p99** | **5.56 ms [5.28-6.64]**, 1.13 to 1.21 times the same run's quiet p99 |
| Export-window p99 | 7.62 ms [7.29-7.78], 1.40 to 1.63 times quiet |
| Slowest write | 19.5 ms [16.0-28.2] |
| Longest hold of a snapshot: median, maximum | 1.19 ms [1.18-1.20], 2.00 ms [1.78-3.15] |
| Writes per server CPU-second | 2,001 [1,866-2,076] |
| Generator's send lag, p99 (included above) | 0.53 ms [0.48-0.63] |
| Restore of the 21st snapshot into 5 nodes and 64 shards | 0.97 s [0.96-1.04] |
| Keys equal after the restore, by GET and by the digest of a new snapshot | 1,000,256 of 1,000,256 |

## Peak, closed loop, 8 s

| Load | Writes/s | Writes per server CPU-second | p99 ms |
|---|---|---|---|
| 3 nodes, 90 shards, 16,384 outstanding, pipelined | 756,000 [706,000-763,000] | 35,600 [34,900-35,700] | 37.9 |
| 12 nodes, 360 shards, the same | 731,000 [713,000-770,000] | 33,200 [33,200-34,300] | 48.4 |
| 3 nodes, 768 outstanding, one per connection, no preload | 132,000 [125,000-137,000] | 8,890 [8,680-9,140] | 12.6 |

## What the figures say

- Work per write depends on batching: 500 µs of CPU at 20,000 writes/s, and 28 µs at peak. At the low rate almost
  every write has its own packets, wake-ups and syncs, and 12 nodes use 10 cores.
- The export window is further from its goal (1.1 times quiet) than the barrier window is from its own (1.25).
- The same scenario on a machine with a load average of 50 passed all checks too, but its quiet p99 was 145 ms and its
  barrier-window p99 68 ms. Latency from a shared machine says nothing about snapshots.
