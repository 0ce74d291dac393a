# Where a transfer waits on three nodes

## Problem

After [the commit in one round](commit-protocol.md), three nodes served 55,000 transfers a second with 512 in flight, against a goal of 110,000. Their peak
was 148,000 at 6,200 per CPU-second, against 400,000 at 18,000. At 2,000 a second, a transfer's p99 was 2.14 times a SET's, against 2. The one goroutine of
`txn.Core` was 80 to 92% busy at the peak.

Unless a row says otherwise, figures are from an idle 32-core VM with one disk, and those separated by semicolons are single runs, made in turn.

    stillpoint dev --nodes 3 --shards 90 --dir D
    stillpoint bench --dir D --chains 0 --workload ledger --opening-balance 1000000 --accounts 200000 --merchant-fraction 0 --peak --concurrency N

## Result

**All three goals are missed.** These runs of 373704a reclaim ids, which the earlier figures did not, and include the changes to apply and replication
([runs-of-0.2.md](runs-of-0.2.md)).

| | Before | 373704a | Goal |
|---|---|---|---|
| 512 in flight, thousands a second | 55 | 64.7; 60.0; 66.5 | 110 |
| Its p99, ms | 18 | 15.0; 15.8; 15.3 | 12 |
| 8,192 in flight, thousands a second | 148 | 206; 181; 140 | 400 |
| Per CPU-second | 6,200 | 8,370; 7,230; 6,370 | 18,000 |
| p99 over a SET's | 2.14 | 2.68; 2.03; 2.06 | 2 |

The Core is no longer the limit of the peak. The servers then use 22 to 25 of the 32 cores, beside the generator. In a profile of fa06237, apply had 55% of a node's CPU time,
the two roles 12%, flushing and sorting memtables 11%, the front end 5% and the readers of peers 4%.

## Limits

| Resource | A transfer on four shards needs | Bound |
|---|---|---|
| Disk and network | On average 1.5 syncs of 0.27 ms, and eight hops of 9 µs | 0.5 ms |
| Waking an idle core | A hop between processes takes 110 µs instead, and a sync 0.34 to 0.8 ms | 1.4 to 2.1 ms, or 240,000 a second with 512 in flight |
| Replication of 90 groups | One commit. 1,024 SETs in flight make about as many entries, and take 5.0 ms each. | 100,000 a second, if the commit protocol took no time |
| CPU | 11 logged actions on each of 3 replicas, 15 messages, and 2 new records to flush on each replica | The goal allows 55 µs, or 1.1 µs for each of those 48 steps if nothing else ran |
| Memory latency | A dependent load from a 512 MB heap takes 320 ns | Three cache misses a step |

## Trace

A temporary patch took a timestamp at each hand-off. These are means of one node over one second, in ms. The second column also has the changes to replication
and apply of that time. A transfer waits for the slowest of four entries, and passes the Core six times.

| Step | 512 in flight, 2823af6 | b3bb3ea | 2,000/s, b3bb3ea | A SET at 2,000/s |
|---|---|---|---|---|
| From the proposal to its entry, which waits for the running sync | 1.02 | 1.00 | 0.25 | |
| From the entry to its commit | 3.19 | 2.81 | 0.98 | 0.60 |
| One sync, within that | 0.81 | 0.74 | 0.34 | 0.29 |
| From the commit to the end of apply | 0.62 | 0.43 | 0.08 | 0.05 |
| Requests, votes, and the slowest entry's excess over the mean | 2.53 | 1.81 | 0.49 | |
| The outcome and its acknowledgements | 1.44 | 0.93 | 0.30 | |
| The rest of the client's median: front end, and earlier replies of the connection | 1.59 | 1.18 | 0.46 | |
| The client's median | 10.40 | 8.15 | 2.57 | 1.16 |

**I expected a timer or a second round, and found neither.** Every step is a short queue on a core with cold caches. The disk hardly matters: with the data on
tmpfs, a sync took 0.03 ms and a commit still 2.08. With 12 shards instead of 90, a commit took 1.79 ms and a transfer 7.8.
[cpu-per-write.md](cpu-per-write.md) has what was tried in replication.

At 2,000 a second, the four entries of a transfer keep each log syncing 90% of the time, so each entry waits for a running sync twice. A SET seldom does.

## Changes, each by itself

**Two roles.** The coordinator and the participant share no state now, and run in parallel. The participant proposes all actions, so that a staged record and its
home's vote still share an entry. What one passes the other at a flush is reliable and ordered, but can be late. The models already allow any message or proposal to
be late, so they did not change. They leave out the order of a connection, which needed one new rule: a single-shard transaction is proposed only in the term in which it started.

**No goroutine of their own at a low rate.** The reader of a connection runs a role itself if it is idle. Otherwise it only queues its input.

| Change | Load | Thousands a second, before and after | Per CPU-second, before and after |
|---|---|---|---|
| Two roles (fa06237) | 8,192 | 151; 159 and 161; 169 | 6,990; 6,980 and 7,120; 7,170 |
| Reused handovers, and prefetching in the coordinator (1713d16, b3bb3ea; not measured apart) | 8,192 | 161; 169 and 131; 195. The host was disturbed in the round with 131. | 7,120; 7,170 and 6,090; 7,930 |
| Those three together | 512 | 55.1; 48.4 and 61.1; 58.7 | 4,710; 4,360 and 4,580; 4,480 |
| Actions join the command that still waits: a prototype, on a busy machine with a tmpfs | 512, 50,000 accounts | 56.3; 56.3; 54.1 and 61.8; 59.6; 59.4 | 5,410; 5,600; 5,560 and 6,410; 6,160; 6,210 |
| The same as committed (da32b5b), on that machine | 512, 20,000 accounts | 48.1; 54.3 and 44.2; 54.6 | 5,300; 5,500 and 5,450; 5,950 |
| | And half on a merchant | 43.9; 40.8 and 41.1; 41.4 | 4,990; 4,650 and 4,610; 4,770 |
| 373704a without and with da32b5b, on the idle machine, reclaiming ids | 512 | 51.5; 60.2; 62.8 and 64.7; 60.0; 66.5 | 3,830; 4,080; 4,060 and 4,520; 3,970; 4,440 |

An entry had three commands, because a role flushes several times during one sync. I estimated their cost at 5% and almost did not try to merge them.

Four earlier changes have **no measurement of their own**: a cache of the replicas' status (2b1cf72), running the Core on the reader's goroutine (b6428b1, 8290436), and one reused
command for each flush (c2869f8). In profiles of the peak, the first removed lookups that were 9% of the Core's time, and the last copies that were 5%. At 2,000 a second, an input
waited 29 µs for the Core before them, and 9 µs for the coordinator or 23 µs for the participant after the split.

**I expected trimming to make the Core three times cheaper. It went from about 17 to 15 µs a transfer.** Its time is cache misses on data that another core wrote, spread over
dozens of functions. That is why I split it.

## What did not help

| Option | Expected | Result |
|---|---|---|
| Huge pages for the heap, by `MADV_COLLAPSE` of resident regions four times a second | A random load fell from 320 to 195 ns in a C program | With 512 in flight: 43.7; 59.3 thousand a second against 61.1; 58.7, at 2 to 5% more per CPU-second. With 8,192: 102; 171 against 131; 195. A huge page that the host has not backed yet took 6 ms to touch, which probably stalls the node. |
| Write the payer's shard directly and last, which saves one intent of three | An eighth less work in apply | 137; 173 thousand a second against 131; 195, at 6,460; 7,200 per CPU-second against 6,090; 7,930. The first of each pair had a disturbed host. |
| No resends on a timer, behind a capped network | Less work during an overload | 58% of the peak and 992 `UNKNOWN`, against 65% and 80. Without withdrawals too: 49% and 1,599. One run each of `overload/capped-network` for 7 s, on a busy machine. Three nodes hid the cost of resends in a large cluster ([resend-budget.md](resend-budget.md)). |

## What was not built

| Option | Most that it could gain | Why not |
|---|---|---|
| Reply before the acknowledgements | 11% of the latency, and so the goal at 2,000 a second | A GET would have to ask the home about every intent, and so depend on other shards. |
| Stage a pipelined transfer before its predecessors have their grants | 5% of the p99 at 2,000 a second: 4.52 ms without a merchant, 4.78 with | A predecessor could no longer make a second attempt. |
| Several complete Cores a node, by connection | Parallelism beyond two | It multiplies commands, packets and watermarks, and does nothing for a client with one connection. |
| Release votes by a range of sequences | 3 of 11 actions, the cheapest ones | Two processes of a node can use the same sequences after its clock steps back, so a range could release a staged attempt. |

## A change of leader

An orderly change of leader delayed a few transfers by up to 950 ms on VMs. On a quiet machine with 18 nodes I saw only 54 ms, but reading found two timers, and each has a
test that failed. A request whose second resend also found no leader waited 500 ms; the waits are now 60, 60, 120, 240 and 480 ms. A new leader's first inquiry about an
inherited intent went only to the home's last known leader, and the next followed after 300 ms; it now goes to all replicas. The runs on VMs were not repeated.
Both changes send more broadcasts while leaders change. They were in the build that [collapsed on 400 servers](collapse-at-400-servers.md), and their share in that is unknown.
