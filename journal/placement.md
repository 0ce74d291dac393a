# Placement: copysets, contiguity and rebuild parallelism

**Problem.** At 400 nodes and 12,000 shards, a node should have few peers (large batches, few fatal failure
combinations), lead contiguous slots (small slot map), store an equal share, and respect zones. All of that has to
survive years of joins and rebuilds without moving much data.

All figures but the last section's come from the real planner on a model in which each started move finishes in one *round*:

    go test ./internal/placement -run '^$' -bench 'ScatterWidth|RebuildAndRejoin' -benchtime 1x
    go test ./internal/placement -v -run 'NewLayout|SlotMap'

## First layout

- *Ring of neighbours* (node i leads, i+1 and i+2 follow). Rejected on paper: it puts a shard twice in a zone
  where the ring closes unless the node count is a multiple of the zone count, and 400 is not a multiple of 3.
- *Wrap-around* (kept). Lay the nodes end to end, grouped by zone, along three copies of the slot space. A zone no longer
  than one copy cannot hold a shard twice. Leaders are assigned earliest-ending range first.

| Nodes, zones, shards | Stored / mean | Led / mean | Peers, mean (max) | Slot ranges |
|---|---|---|---|---|
| 12, 3, 360 | 1.00 | 1.00 | 2.0 (2) | 12 |
| 400, none, 12,000 | 0.99-1.01 | 0.98-1.00 | 4.0 (4) | 402 |
| 400, 3, 12,000 | 0.98-1.02 | 0.95-1.03 | 3.3 (4) | 400 |
| 1,000, 3, 16,384 | 1.00-1.02 | 0.98-1.04 | 3.3 (4) | 1,069 |

When the node count is a multiple of 3, the copies align and the cluster is a set of disjoint triples. So the
12-node benchmarks run with 2 peers per node and the 400-node ones with 3 or 4.
Recomputing this layout after a join would shift every boundary, so later changes are incremental.

## Copyset size against rebuild parallelism

400 nodes, 12,000 shards, one node dies (90 replicas). Only leaders send, 4 at a time.

| Peers per node | Copysets | Chance that 3 random failures destroy a shard | Senders | Receivers | Rounds |
|---|---|---|---|---|---|
| **4** | 400 | 0.004% | 3 | 10 | 8 |
| 8 | 800 | 0.008% | 6 | 13 | 4 |
| 16 | 1,600 | 0.015% | 12 | 13 | 3 |
| 32 | 3,200 | 0.030% | 24 | 23 | 2 |
| 120 | 12,000 | 0.11% | 90 | 49 | 3 |

The chance is copysets / C(400, 3). Rounds flatter the small copyset, since a sender's 4 transfers share its
bandwidth: 3 senders carry 75 GB each at the customer's size, or 12.5 minutes at 100 MB/s (extrapolated), against 6 minutes with
8 peers. Doubling the peers halves the rebuild time and doubles the fatal combinations, and it also halves
every Raft batch. The write path is the main job, so 4 stays.

## Balancing tolerance

The tolerance, not the first layout, sets the peer count in the long run: a node that may take only 3% more
takes 3 of a dead node's 90 replicas, so the dead node's peers end up sharing shards with 30 nodes. With 3 zones:

| Tolerance | Lose 1: receivers, max peers | Then add 1: max peers | Then add 100: moves, ranges | Stored / mean |
|---|---|---|---|---|
| 3% | 30, 32 | 6 | 7,078, 1,616 | 0.98-1.03 |
| **10%** | 9, 11 | 7 | 7,460, 1,603 | 0.91-1.10 |
| 20% | 5, 7 | 6 | 6,576, 1,191 | 0.80-1.20 |
| 40% | 3, 5 | 5 | 4,346, 687 | 0.60-1.25 |

The rebuild takes 12 rounds in every row, because the senders limit it. I had expected more receivers to help.
A replacement node takes back the shards that were scattered, because the donor score charges for each new peer.
That is why the maximum falls again after "add 1".

Growing from 360 to 400 nodes, then losing and adding 6 nodes three times, ends at 5.8 peers (max 26) and 1,057
ranges. That run moves 3,510 replicas for the growth, against 3,240 that the new nodes need.

**Planning time.** Scanning all shards for each move made a round of a large rebalance take about 150 ms, during
which the system group commits nothing else. Trying the shards adjacent to the last move first cut the model test from 12 s
to 7 s, and the ranges after growth from 1,017 to 887. A round without moves takes 9.5 ms at 16,384 shards.

## Temporary states are not stored

A node that is down, slow or drained of leaders changes no placement. Each leader computes the substitute
from the topology (`ChooseLeader`), so the original contiguous ranges return when the state ends.

## Balancing leaders by request rate: built, measured and removed

Built in 03ded88 and removed in 488c105. Leaders counted proposals and reads per shard, and reported the median of three 10 s windows.
A shard weighed its slots plus its rate, and a change had to leave a margin of 10% of the mean load.

On the model it worked. With Zipf keys, the busiest leader's request rate fell from 1.68 to 1.36 times the mean at 12 nodes, and from about 3.4 to about 2.0 at 400.
Noise of 5% caused at most 2 changes in 100 rounds, and 60 unrelated loads left under 1,500 ranges.

With real processes it gained nothing. 12 nodes with `GOMAXPROCS=1` and 360 shards ran on one 32-core machine, with Zipf 0.99 keys. After 36 s at 45,000 operations/s,
the hottest shard's node led 12 or 13 shards in place of 30. Then `bench --peak`, in three alternating runs, in thousands of operations per second:

| | By slots | By slots and request rate |
|---|---|---|
| Writes | 300, 379, 353 | 243, 330, 243 |
| Half reads | 367, 408, 385 | 224, 343, 258 |
| Reads | 684, 1,441, 851 | 815, 1,124, 862 |
| Seconds that the machine's CPUs waited for their host | 192, 313, 65 | 462, 48, 521 |

The host was busy, and more so during two runs of the candidate, so the size of the loss is uncertain. The two quietest runs differ by 6% for writes and 11% for the mix, against the candidate.

My wrong guess was that a request costs the same on every shard. At a target of 200,000 operations/s, 95% of them reads (one run, shared machine), the hottest shard's leader used 0.60 cores **before**
any change, and the other nodes 0.69 to 0.75. After it, the busiest node used 0.77. A hot key is probably cheap because it is cached, and shares one entry or quorum check with its other requests; I did not profile it.

A useful balancer needs a cost per shard, such as CPU time or disk reads. It also needs replica moves, because followers do much of a write's work and leadership moves only within a copyset.
Until then, `shard move` pins a shard by hand.
