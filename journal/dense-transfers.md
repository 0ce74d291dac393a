# Transfers on four dense nodes

The goal was a p99 of at most 2.5 times a SET's, at 15,000 a second. Version 0.1 had 121 ms, or 8 times. **The goal is missed: it is 6.5 times.**

Four 4-core VMs hold 10 GB each, with `--memory 1GiB` in a cgroup of 2,400 MiB, and backup off. The load is `bench --workload ledger`.
The last two rows had other VMs than the first two.

| Code | Ids kept | SET p99, ms | 10,000 accounts: p99, ms | 2 million accounts |
|---|---|---|---|---|
| 33d1d2d | 15 s | 33; 15 | 134; 624 | Collapse: 30% failed |
| b0ac4d8 with c30ac5b | 24 h | 17; 18 | 72; 69; 151 | p99 131 ms |
| 6149e15 with the three changes below | 15 s | 11.7; 14.0; 14.5 | 77; 92; 76 | |
| The same, with the first two switched every 30 s | 15 s | | | No failure in 300 s; p50 98 ms, p99 495 |

The second build was patched to take the id filters of an unreleased layout as empty. I discarded two other series: in one a server had not
started, and in the other the files had that layout and so no filter. The 2 million accounts exceed the row cache, but not the page cache: a node read
the disk about 200 times a second. Accounts on disk were measured only at 1,250 transfers a second ([billion-keys.md](billion-keys.md)).

## The VMs are out of CPU

A server takes 1.6 to 2.2 cores, against 1 for SETs. With the kernel and the network's tunnel, a VM is 10 to 30% idle, and has 5 to 10 runnable
threads. With 2 million accounts, apply takes 32% of a server's time (11% for reads of files), compaction 17%, the transaction core 12%, the
readers of peers 11% and the log 8%. No single part would close the gap.

In the collapse, the short retention added three costs. A new id was looked up in five or six buckets, each time with a wake-up of another worker (21% of the CPU).
Every flush emptied the row cache. Compactions wrote up to 110 MB/s, in up to three goroutines. Once transfers were refused, the generator resent
100,000 a second. I did not separate these causes, and the code changed in other ways too before the run that no longer collapsed.

## Three changes

**Discarded ranges are written at most every five minutes.** A retired bucket is a range tombstone for each slot, and a flush with one empties its
group's row cache. I also expected Pebble to compact less, because it counts a block as freed for each tombstone, but the bytes written show no clear change.

| 2 million accounts | At each flush | Deferred |
|---|---|---|
| A node's reads of files a second | 16,000 | 8,000 |
| Its cores | 2.1 to 2.2 | 1.8 to 1.9 |
| Median p99 of 5 s periods, without; with time slices, ms | 500; 330 | 185; 197 |

The last row overstates the gain: one VM lost 23 to 30% of its time to its host during a part of the first column.

**Flushes and compactions sleep for a millisecond after each millisecond of work,** while the node takes writes and they are not urgent. The pacer
counts bytes, and one step of small records computes for over 10 ms. Under the payment load of 5,000 transfers a second, switched every 30 s, the median
p99 of 5 s periods was 38 ms with slices (24 periods, 26 to 68) and 48 without (19 periods, 29 to 96). On saturated VMs it gained nothing clear, as above.
One pair of runs of `workloads/insert` made 784,000 writes a second without slices, and 848,000 with them.

**Compactions start with a quarter of the cores** instead of three. That was not measured by itself.
