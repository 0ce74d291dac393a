# Placement by load

## Problem

The balancer evened slots and bytes. Its only answer to load was a flag for one shard that took as many requests as a whole node. A hot spot over
several shards of one node moved nothing: that node used 1.7 times the mean CPU time among three nodes, and up to 4.3 times among six.

## Design

Each node reports its CPU use and its shards' rates of reads, written keys and scanned keys, in the report that it already sent. A node whose CPU use
changes by 15% reports early, at most every 2 s. So 1,000 steady nodes still cost the coordinator 100 reports a second, and at most 500 while all change.

CPU time decides *whether* a node is hot, and request rates decide *what* moves. `placement.LoadBalancer` takes the move that lowers the sum of the squared loads most:
leaderships after 6 s, replicas after 15 s. A moved shard stores its home nodes in the topology.

| Option | Outcome |
|---|---|
| CPU time alone | Not built. A compaction would move shards under an even load, and batching makes CPU time far from linear: a sixth of the reads still cost half the CPU time. |
| Request rates alone | Not built. The leader of an account with 10,000 credits a second uses only 1.15 times the mean. |
| A flag that exempts a moved shard from the other balancers | Rejected. They would refill the relieved node with other shards. |
| **The other balancers count a moved shard at its home** | Kept. They see no change, a new coordinator needs no history, and the layout with few peers and slot ranges returns. |
| Return each shard once it alone fits at home | Built first. It used up the hysteresis: 1 to 24 moves in 30 modelled minutes of constant load, and 472 with a shard whose requests cost four times the estimate. |
| **Return once the node would not be hot with all shards at home** | Kept. No move in those cases. |
| A fixed gain of 5% of the mean for each move | A very hot shard moved on noise. The gain must now also cover a quarter of the shard's cost. |
| One sample above the threshold makes a node hot | A node at 1.15 times the mean, with 5% of noise, made a late move. It must now stay above for the whole delay. |

The flag for CPU-bound nodes stays, because CPU use does not show time that the host gives to others.

## Figures

`go run ./benchmarks -hot-spot-duration 40s placement/`, with 16 shards a node, `GOMAXPROCS=4` and a snapshot every 10 s. The five scenarios ran at the same time on 32
virtual cores, alternating aaa21b0 and 8159944 three times. The table has the range of the busiest node's CPU time, as a multiple of the mean.

| Load | Before, 30 to 40 s | After, 10 to 20 s | 20 to 30 s | 30 to 40 s | Moves |
|---|---|---|---|---|---|
| 20,000 SETs/s on one of 3 nodes | 1.71 to 1.79 | 1.05 to 1.08 | 1.00 to 1.02 | 1.02 to 1.06 | 10 |
| 40,000 GETs/s on one of 6 | 4.09 to 4.18 | 2.08 to 2.13 | 1.51 to 1.54 | 1.15 to 1.16 | 18 to 20 |
| 8,000 transfers/s on one of 6 | 3.03 to 3.27 | 1.96 to 2.07 | 1.07 to 1.43 | 1.16 to 1.20 | 24 to 26 |
| 20,000 credits/s to one account, 6 nodes | 1.12 to 1.14 | 1.12 to 1.13 | 1.15 to 1.17 | 1.14 to 1.15 | 14 to 15; before, 20 |
| 8,000 even transfers/s, 6 nodes | 1.01 to 1.03 | 1.01 to 1.02 | 1.02 to 1.03 | 1.01 to 1.02 | 0 |

No command failed, and no snapshot attempt was aborted. The second commit also has other changes to the write path, so latencies are not comparable.

## Costs and limits

- Spreading a hot spot costs CPU time in total, because batches shrink. With the transfers, the busiest node fell from 1.07 to 1.50 cores to 0.77 to 0.84, and the
  mean rose from 0.35 to 0.46 to 0.67 to 0.72. A node is therefore hot only from some thousand requests a second.
- The slowest GET of a run with moves took 125 to 229 ms, against 17 to 35 ms without.
- The shards above held a few megabytes. A replica of gigabytes takes as long as its copy. 1,000 nodes ran only in the model of `load_placement_test.go`.
- A shard's cost ignores the size of values, and transactions that only have their id on it. Such load alone makes no node hot.
