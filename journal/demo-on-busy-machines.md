# The demo on a busy laptop

34 of 257 runs of `demo` had failed on shared cores. To reproduce that, three demos and two busy loops ran on two cores of an
already loaded machine. After more than two minutes, all three were still at their second snapshot.

The demo offered a fixed 2,000 transfers/s in an open loop. A machine that sustains less builds a backlog without limit, and background
work, including the export, yields to it.

| Option | Outcome |
|---|---|
| A closed loop | Rejected: it adapts, but hides a barrier's delay from the p99 that the demo prints. |
| A lower fixed rate | Rejected: some machine is always slower, and the others show less. |
| Measure the peak for one second, and offer a third of it | Kept. Under the same contention, 6 of 6 runs passed in 22 to 24 s. |

A starved server can also miss the hold timeout in every attempt of one request. That is the barrier working as intended, so the demo
says so and requests the snapshot again.

With the new commit protocol and recovery points, 35 of 36 runs under that contention passed, in 25 to 37 s. The other failed in the
audit: `DBSIZE` now confirms its leadership, and the count did not repeat it after `TRYAGAIN`. It now does.

## The restore in place

The demo must show a restore from checkpoints, but its shards have under 1 MiB. A restore reads so small a base from the repository if it is newer than the checkpoint.

| Option | Replicas from checkpoints |
|---|---|
| Restore the first cluster after its load | 0 of 90: merges had replaced every base |
| Restore the second cluster, after its first checkpoint | 0, 8 or 24 of 24, depending on whether the checkpoint followed the first cut |
| The same, with a cut before the first restore, on the wrong guess that staged uploads needed one | 24 in only 6 of 12 runs: a node uploads during staging only from 64 MiB on |
| Enable the second cluster's checkpoints after its first cut | 24 in 12 of 12 runs, of 23 to 29 s on a busy machine. Kept. |
