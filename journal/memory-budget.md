# The memory budget

## Problem

The resident size exceeded `--memory`: 464 MiB of 440, and 148 of 128. An operator who sets a container's limit from the flag would get an OOM kill.
I suspected the tables that a snapshot's pin retains. Samples of `/proc/PID/status` and heap profiles showed other causes first:

| Cause | Evidence |
|---|---|
| The Go memory limit equalled the budget, and omits the executable | 116 MiB anonymous and 31 MiB of file pages with a budget of 128, with no pin open |
| With cgo, the block cache is outside that limit too | By reading. Releases have no cgo, but `go build` does. |
| The Raft queues were a sixteenth of the budget each, and there are about ten | Two frames of twice the limit, each with its entries and their encoded copies, beside the proposals and the apply queue |
| Pebble's writers and iterators hold several copies of a large value each | 84 MB in writers, and 148 MB in blocks for a cache of 79 MiB, with 4 MiB values |

Pins retained at most 100 MiB of 1 GiB, and the heap stayed at its limit meanwhile.

## Change (3e557da)

The Go limit leaves 44 MiB and a thirty-second free, and the block cache too in a build with cgo. The engine gets half of what remains after 32 MiB of
fixed buffers. A Raft queue is a sixty-fourth of the budget, but not less than 16 MiB where it had that before. Budgets under 128 MiB are refused.

`go run ./benchmarks '^memory/'` on 8-core VMs: three nodes, data as large as the budget, half SET and half GET in a closed loop, and a full snapshot.
Cells are the largest resident size in MiB of every run. *Limit only* has the first two changes.

| Budget, MiB | Values | Before | Limit only | Final | With a shrinking block cache |
|---|---|---|---|---|---|
| 128 | 200 B | 170 | 128 | **129; 141; 136** | 120; 134; 138 |
| 256 | 200 B | 291 | 237 | 252; 249; 252 | 245; 245; 234 |
| 512 | 200 B | 521 | 464 | 467; 477; 466 | 467; 463; 468 |
| 1,024 | 200 B | 1,018 | 935 | 934; 935; 936 | 940; 935; 940 |
| 256 | 100 KB | 497 | 438 | | |
| 512 | 100 KB | 767 | 650 | **567; 589; 583** | 523; 511; 537 |
| 1,024 | 100 KB | 1,151 | 1,137 | 1,004; 1,011; 1,006 | 1,008; 1,020; 985 |
| 512 | 4 MiB | 911 | 1,051 | **851; 825; 790** | 832; 735; 759 |
| 1,024 | 4 MiB | 1,592 | 1,273 | **1,078; 1,204; 1,121** | 1,080; 1,116; 1,161 |
| 2,048 | 4 MiB | 2,846 | | **2,079; 2,134** | |

The runs of the last row filled the VM's disk, and some others failed for that reason.

With each server in a cgroup whose limit equalled its budget, one run each, the final code survived 200-byte values at 128, 256 and 512 MiB, and 100 KB
values at 1 GiB. **With 4 MiB values at 1 GiB the kernel killed two of the three servers.** The old code stopped answering at 128 MiB and survived at 256,
because the kernel can evict the executable's pages. Throughput was a third to a half for 200-byte values, since such a limit leaves no page cache.

## Cost

A small budget now buys smaller caches. In one run each, writes/s with 200-byte values fell from 66,300 to 41,700 at 128 MiB, from 145,000 to 110,000 at
256, and from 170,000 to 136,000 at 512. At 1 GiB they stayed at 165,000. On the idle 32-core machine with 1 GiB, alternating:

| Writes/s | 0e5f6b8 | 3e557da |
|---|---|---|
| `peers/pipelined/stillpoint` | 2,002,000; 2,213,000; 2,375,000 | 2,155,000; 2,261,000; 2,389,000 |
| `workloads/100-kb` | 6,490; 6,820; 6,910 | 7,110; 6,910; 6,690 |

## Rejected

- **A sixty-fourth for every budget.** Queues of 4 MiB took 256 MiB with 100 KB values from 438 to 329 MiB, but writes/s from about 800 to 364 and 480
  (on another VM), at a p99 of 18 to 20 s.
- **Taking three quarters of the block cache while the live heap is above 75% of the limit** (the last column; never committed). It saved up to 60 MiB, but
  made no further budget hold, and its cost for reads from disk was unknown.
- **A client share below 128 MiB.** Clients that send a whole pipeline before they read would block sooner, and a 64 MiB reply would not fit.
- **Refusing every budget that some load can exceed.** That would include the default, and local clusters of hundreds of nodes.

## Open

The budget does not hold for a node that is saturated with values of megabytes, nor at 128 MiB. Bounding the concurrency of flushes and compactions by the
size of their blocks, and charging a request for each of its copies, are the next steps.

## The shares in 0.3

| Share of `--memory` | Use |
|---|---|
| A quarter to a half | The engine: half of it for unflushed writes, and the rest for cached rows, blocks and Bloom filters |
| 1/8 | Requests and replies of clients |
| 1/8 | Replication: proposals, log entries and their index |
| 1/8, and at least 64 MiB | Messages that wait to be written to peers |
| 1/16 | Writes that are being applied |
| 1/16 | Intents of pending transactions. While it is full, a shard with more than an equal share answers new transactions with `TRYAGAIN`. |
| 1/16 | Buffers of backup uploads and of the repository scrub |
| 1/32 each | Messages of transactions; replica transfers |
| The rest | The executable and the garbage collector |

The `TXN`s of 256 KiB or more that a node coordinates share 1/32 of `--memory`. One that finds no room within 5 s gets
`TRYAGAIN`. Scans of shards with values above 64 KiB wait for each other in order of arrival.
