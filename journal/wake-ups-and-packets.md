# Wake-ups and packets on many small nodes

## Problem

On 50 processes that share four cores and 1,000 transfers a second, a transfer took 3.6 ms of CPU time and 27 peer packets. The floor for its 2.25 entries and its GET,
with nothing to share, is about 7 syncs and 14 packets: 0.7 ms at 80 and 10 µs each. The rest is context switches and cold caches, spread evenly over the profile.

The figures are from `benchmarks/transferprofile/measure.py` on a machine whose disk other work shared, so syncs took 1 to 30 ms. Each is one run unless it lists more.

## Changes

| Finding | Change | Effect by itself |
|---|---|---|
| After simultaneous dials, a lane had a connection for each direction. One drew 6,711 pure acknowledgements for 8,496 messages; a shared one drew 1,640 for 8,150. | The node with the higher id switches, after a ping has shown that nothing is in flight. | A third fewer packets on such a link |
| A quorum check asked both followers. | It asks the faster one, and the other after three times the usual latency. | Two packets instead of four |
| Each heartbeat that announced a commit drew a response. | A context marks the heartbeat, and the follower drops the response. | Not measured apart |
| Go's monitor thread took 14 to 17% of the CPU time, and 53 to 70% of the context switches. An ordinary system call makes it poll every 70 µs. | Client sockets bypass the scheduler, as those of peers do. The log's calls still wake the thread. | Not measured apart |
| The same | `dev` gives its servers a timer slack of 1 ms if it runs four or more on each core. | Its share fell from 17% to 4%, and a transfer from 3.6 to 3.3 ms. |
| The list of a node's peers was rebuilt from all its replicas twenty times a second. | It is cached for each topology. | It was 8% of an idle node's profile. |

**The timer slack helps only `dev`.** A server on its own machine must not have it: a processor would stay with a blocked system call for up to 2 ms.

Together, without the slack, on three nodes and 32 cores with 2,000 SETs and 2,000 GETs a second, in three alternating runs:

| | Before | After |
|---|---|---|
| Peer packets a second | 18,100; 18,800; 18,500 | 13,600; 13,500; 13,500 |
| Cores | 2.83; 2.74; 2.70 | 2.58; 2.62; 2.74 |
| Mean sync, ms | 0.37; 0.28; 0.32 | 0.33; 0.33; 0.33 |
| Write p99, ms | 2.97; 1.99; 2.46 | 2.47; 2.57; 2.41 |
| Read p99, ms | 1.50; 1.09; 1.29 | 1.43; 1.44; 1.31 |

The 50 processes then took 3.3 to 3.5 ms for a transfer, and completed six snapshots in six attempts. **I expected far less.** But the cores stay nearly full, because
a node that runs sooner syncs more often and shares less.

## The goals are missed

64082ab on 32 cores of a busy host, one run each of 4 s or more. It includes the changes to transactions, storage and admission. The figures of 0.2.1 are from earlier, quieter runs.

| Payment load | 0.2.1 | 64082ab | Goal |
|---|---|---|---|
| 12 nodes, 15,000/s | 1,180 µs; p99 11 ms | 1,231 µs; p99 19 ms | 790 µs; p99 11 ms |
| 24 nodes, peak | | 390 µs; 61,000/s | |
| 48 nodes, peak | 480 µs; 53,000/s | 903 µs, half in the kernel; 26,000/s | 160 µs |
| 400 processes with `--memory 256MiB` | Unfinished at 3,000/s | At 8,000/s, the generator fell behind and a snapshot timed out. | 8,000/s with snapshots |

## Not built

| Option | Why not |
|---|---|
| One Raft group for each replica set | It is the only change that removes the cost per entry, a fifth of the CPU time on 12 nodes. It changes moves, the barrier and recovery. |
| Appending to one follower at once, and to the other lazily | It would halve the packets of appends, but leave acknowledged writes on two disks for tens of milliseconds, and give all of a dead node's shards to one survivor. |
| Clearing `TCP_QUICKACK` on sparse links every 40 ms | In a model on loopback, packets per message fell from 1.72 to 1.51. It would add up to 40 ms to the round trips by which congestion is detected. |
| Relaying transaction messages through a grid of 20 by 20 nodes | By calculation, 4,600 packets a second instead of 6,000, for a second hop and rounds of 5 ms |
| Asynchronous I/O for the log | `io_submit` can block on the journal, which outside the scheduler would stop the whole process at the next collection. |
| A sharded Core | A lone node at its peak used 5.4 of 32 cores: 0.15 to flush the Core, and 1.4 in the two serial transaction roles. It had no followers. |
