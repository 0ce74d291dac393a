# Membership at 400 and 1,000 nodes on one machine

**Goals.** 400 nodes and 12,000 shards serve within 60 s, and 1,000 nodes and 16,384 shards within 150 s. An idle node
uses under 1% of a core and 64 MB. `CLUSTER SLOTS` stays under 300 kB at 400 nodes.

    go test ./test/membership -run '^$' -bench 'Scale/nodes=400,' -benchtime 1x

One process per node, 3 zones, no data, a 32-core AMD EPYC virtual machine. *Quiet* means that it ran nothing else.
*Shared* means that builds and other clusters ran at the same time, so those figures are noisy.

## Results, quiet

| | 400 nodes | 1,000 nodes, before the collapse fix | 1,000 nodes, final |
|---|---|---|---|
| Commit and runs | a407cfd, 1 run | a407cfd, 1 run | 76d93bf, 3 runs |
| Start until every shard serves | 9.0 s | 30.6 s | 12.4, 13.2, 18.3 s |
| Restart of all nodes after SIGKILL | 7.5 s | 13.6 s | 19.7, 26.9, 38.4 s |
| Idle CPU, median (max) | 0.50% (0.62%) | 0.48% (0.69%) | 0.50% (0.66%) |
| Idle resident memory, median (max) | 49 MB (65 MB) | 50 MB (81 MB) | 55 MB (78 MB) |
| Of that, private to the process | 10 MB (26 MB) | 11 MB (42 MB) | 11 MB (34 MB) |
| Sockets, median (max) | 13 (16) | 13 (17) | 12 (18) |
| `CLUSTER SLOTS`, new | 37 kB | 99 kB | 99 kB |
| The same after losing a node and growing 5% | 81 kB | 140 kB | 137-140 kB |
| Coordinator killed until an unrelated node's slot map omits it | 97 ms | 144 ms | 132-184 ms |
| Then until `status` is complete | 0.2 s | 0.3 s | 1.9-2.0 s |
| Remove that dead node | 7.8 s | 7.4 s | 6.0-6.4 s |
| Grow 5% | 29 s | 35 s | 31-32 s |

The other 39 to 44 MB of resident memory is the executable, which the processes share. Counting it, the largest node
misses the 64 MB goal. In the one run where I looked, that node was the coordinator.

**Two more runs of a407cfd, each covering both sizes, did not finish in 400 s,** and their output was lost. Two causes fit: the collapse
below, and a bug in the benchmark, which searched the slot map for a port number that could also be a slot number.
With both fixed, 3 runs of 3 finished. The full restart became slower. The paced registration is the likely cause, but I did not isolate it.

## Bottlenecks, in the order found

**Idle CPU was 2.0-2.3% (shared, 13 nodes).** I suspected the gossip polls. Lengthening them from 1 s to 30 s saved only 0.17%.
The cost is wake-ups, at 60 to 90 µs each on this machine, and each system call also wakes the Go runtime's monitor thread.

| Change, cumulative | CPU | Context switches/s |
|---|---|---|
| None | 2.0-2.3% | 345-398 |
| No 100 ms ticker in Pebble's compaction scheduler | 1.88% | 264 |
| Non-blocking socket calls as raw system calls | 1.12% | 156 |
| Raft tick of 200 ms, with the same heartbeat interval | 0.84% | 110 |
| Not taken: ticks aligned to the wall clock, which helps only co-located nodes | 0.70% | 106 |
| Not taken instead: polls of 3 s, which delay the detection of a frozen node | 0.76% | 99 |

**The coordinator kept its start-up memory: 147 MB at 400 nodes (shared).** An idle Go process collects every 2 minutes.
Returning memory once allocation stops gave 89 MB. Most of the rest was the buffers and stacks of idle call
connections. With a 5 s idle timeout and at most 20 periodic reports a second, their number no longer depends on the cluster size: 65 MB.

**The founder took 34 s to start at 1,000 nodes (shared).** It encoded and sent 359 kB to each server. The reply is now
compressed to 52 kB and cached. That was only part of the cause, as the next item shows.

**Start-up collapse at 1,000 nodes: 153 s (shared).** Every node retried its registration about once a second, and asked all
5 voters for its recorded log sequence. The voters were also the join addresses. With a thirtieth of a core each, they missed
their own heartbeats and could not elect a leader, so the retries continued. Changes, made together:

- A node waits for gossip to name a coordinator before its first call, and for a new term rather than a timer after a failure.
- Calls that all nodes make at once are spread over 2 ms per node, and the backoff starts from that interval.
- Nobody asks for log sequences before the first coordinator exists.
- Above 32 nodes, the voters are not the first servers.

Shared runs afterwards: 35 s, 86 s, and one stopped at 80 s with 23% CPU steal, in which 19 nodes had not finished starting.
A fourth, with `GOMAXPROCS=1` on a machine that was already 65% busy, took no snapshot within 178 s. So 1,000 processes need the machine to themselves.
A review then found that a data race had skipped the backoff in all of those runs and in the quiet ones, leaving only the random spread.
With that fixed (a3c92f0), one shared run started in 51 s. My 180 s limit ended it during the final restart.
A second, without the idle phase and with only one added node, started in 30 s and restarted in 26 s.
The price is that `status` takes about 2 s, not 0.3 s, to be complete after a coordinator failover at 1,000 nodes.

**Leader reports cloned 262 kB per merge** on every node, 4% of start-up CPU in a profile of 40 nodes. The table is now
copied in chunks of 128 entries. I did not measure that change by itself.

**The coordinator's memory has no single cause.** With 400 nodes on one 8-core machine (one run), it had 52 MB resident: 21 MB private, against
11 MB on the median node, and 31 MB of the executable. The executable's part was 39 to 44 MB in the runs above, and decides whether the goal is met.
The largest item of its 14 MB heap was the placement, at 3 MB, which every node has. The threshold for returning idle memory went from 8 to 3 MiB of growth.
700 nodes did not start on those 8 cores.

## What remains

A placement change still costs each node a scan of all shards: 3.5% of a core on a node that takes no part in a
rebalance at 400 nodes (shared). That is small on a server of its own, but a thousand such processes saturate one machine.
