# CPU per write at a moderate rate, and the latency of a replication round

## Problem

The goals were 9,000 SETs per CPU-second at 3,750 a second on each of three servers, from 3,730, and 110,000 transfers a second with 512 in
flight, from 55,000. **The first is missed, and replication's part of the second gave 4%.** This file says where the time goes, and what does not help.

## What a SET costs

One server of `stillpoint dev --nodes 3 --shards 90` under `stillpoint bench --chains 0 --rate 11250` (507d41c), from `perf stat` and
`perf record`. The machine is a 32-core VM that ran other work at a lower priority. A server used 1.2 cores, or 320 µs for each write that it led.

| For each write that the server leads | Count |
|---|---|
| System calls | 10.7: 2.9 reads, 2.5 futex, 2.2 epoll, 1.3 writes, 0.4 sleeps, 1.2 for the log |
| Context switches | 3.5 |
| Syncs | 0.31 |
| Batches sent to peers | 0.64 |

| Share of the CPU | Where |
|---|---|
| 27% | The Go scheduler, with its epoll and futex calls |
| 18% | The replication core, of which the Raft library is under half |
| 15% | Writing and syncing the log |
| 17% | Socket reads and writes |
| 6% | Apply |

Across those rows, 18% is the kernel's return from idle and 13% its waking of other threads. Both leave the VM. The rest runs on a core that has just
been idle: the top functions of the core are trivial ones, such as `replicaLog.Term`, which take the cache misses. An entry that costs 6.8 µs
in a loop costs about 25 here.

9,000 per CPU-second allows 111 µs a write. The syncs, the sockets and the core alone take 160.

## Two bounds

| Experiment | Per CPU-second | p50, ms |
|---|---|---|
| Unchanged, two runs | 3,929; 3,671 | 2.8; 2.1 |
| No goroutine hand-off at all: apply and the reply run on the goroutine that commits, and client sockets bypass the scheduler. Unsafe, because both can block. Three runs. | 4,802; 4,031; 3,798 | 3.4; 1.9; 2.1 |
| `GOMAXPROCS=1`, which wakes no second thread and batches heavily, two runs | 4,237; 5,787 | 6.8; 7.6 |

**I expected the hand-offs to be most of the scheduler's share. Without them it was still 27%.** A chain of hand-offs wakes only one thread, because Go
wakes none while one is starting. The threads are woken by packets and by the disk, and only fewer of those events help. At the same latency the gain is at
most a tenth, which does not pay for making apply and replies resumable. Even one thread, at four times the latency, stays far below the goal.

A cheaper sync does not raise this figure either: the log syncs again as soon as it can, so it syncs more often.

## Changes, each by itself

An idle 32-core machine, one binary with switches (f36f68d, removed by 07d7ed7), three runs of 2 s each, in turn. Every row after the first includes `statx`,
which has no row of its own for transfers.

| 512 transfers in flight, 50,000 accounts | Thousands a second | Per CPU-second | Kept |
|---|---|---|---|
| Before | 54.5; 50.4; 55.8 | 4,101; 4,258; 4,212 | |
| Zero-fill the log for frames of up to 256 KiB | 55.2; 53.1; 55.6 | 4,254; 4,273; 4,287 | No |
| Start the next sync at once, and propose on another goroutine | 55.8; 51.7; 56.2 | 4,052; 3,923; 4,071 | No |
| Spin for 300 µs on the core's mutex | 53.4; 58.9; 56.2 | 4,110; 4,105; 4,024 | No |
| **Apply awaited entries first, and wake workers outside the mutex** | 56.4; 56.6; 57.2 | 4,472; 4,556; 4,489 | Yes |
| All four | 53.1; 57.3; 59.6 | 3,629; 3,707; 3,805 | No |
| All, and followers collect 128 KiB before they apply | 50.5; 57.4; 58.8 | 3,821; 4,006; 3,808 | No |
| All, and propose whenever 16 proposals wait | 50.5; 55.9; 55.0 | 3,511; 3,567; 3,515 | No |

A trace had shown 4.7 of a transfer's 10.4 ms in replication, and I expected a quarter less from overlapping the sync with the core's work. But in a closed
loop a shorter round carries fewer commands in each entry, and the cost is per entry and per wake-up. The core's mutex is held 40% of the time.

| SET at 11,250/s | Per CPU-second | p50, ms | p99, ms |
|---|---|---|---|
| Before | 3,742; 3,732; 3,513 | 1.84; 1.89; 1.88 | 2.83; 2.94; 3.17 |
| **`statx` for the link count alone** | 3,346; 3,553; 3,396 | 1.96; 1.57; 1.96 | 3.65; 2.61; 3.26 |
| **And awaited entries first** | 3,359; 3,524; 3,439 | 1.93; 1.58; 1.64 | 3.14; 2.70; 2.87 |

The log checks after each sync that its file still exists. Since Linux 6.13, `fstat` makes the next write update the file's times, so each sync also wrote
the inode on this file system, an ext4 without a journal. In a loop of write and sync, the median was 273 µs without the check, 304 with `fstat` and 281 with
`statx`, at 67, 83 and 71 µs of CPU. In the cluster that lowers latency in some runs, and **costs 7% more CPU per write**, presumably for the reason above.

Two changes are too small for these runs, so their figures are shares of a profile under transfers:

- Replica lookups in a `sync.Map`, with a copy of the status, were 1.9% of a server. They now use a chained table.
- Starting prefetches was 8% of the time under the core's mutex, and now runs outside it.

## The pipelined peak

Replication, the log and the transport took 2,313 of 9,455 samples in 697fce8, and 2,185 of 10,320 in 76b6926, at the same rate. So the extra CPU of 0.2 is not
in these layers. Saving one of the transport's two copies without TLS gave 642 to 725 MB/s against 677 to 714 in its benchmark, and was dropped.

## Against release 0.1

An idle 32-core machine, three nodes and 90 shards, the builds in turn under the newer generator, 3 to 5 s for each load. 31eac5f includes
changes to transactions, apply and the front end.

| Load | Figure | 697fce8 | 31eac5f |
|---|---|---|---|
| SET, 2,000/s | p99, ms | 1.79; 1.86; 1.95 | 1.73; 1.92; 1.84 |
| SET, 11,250/s | Per CPU-second | 3,345; 3,295; 3,285 | 3,458; 3,437; 3,483 |
| | p99, ms | 2.96; 2.92; 2.93 | 2.78; 2.70; 2.55 |
| 512 transfers in flight, 50,000 accounts, no id reclaimed | Per second | 32,145; 32,090; 31,185 | 70,159; 66,492; 68,590 |
| | p99, ms | 23.4; 23.1; 23.6 | 13.7; 16.2; 13.6 |
| Pipelined SET | Thousands a second | 1,742; 2,098; 2,188 | 2,107; 2,015; 2,116 |
| | Thousands per CPU-second | 112; 122; 125 | 116; 115; 119 |

## Not built

Estimated from the profile, each under 1% of a server:

- Passing a follower's acknowledgement to Raft only at the next tick if its index is already committed.
- Skipping the read that returns `EAGAIN`, with `TCP_INQ`.

Replicating outside the Raft library while the leader is stable would save at most 5 to 8%, and write the commit rule a second time.
