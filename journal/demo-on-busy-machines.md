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
