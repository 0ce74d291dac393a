# A flooded shard delays the node's other shards

The goal: with one shard offered ten times its capacity, the others keep their p99 within twice quiet. **It is missed:
the ratio is 5 to 9.** No request to another shard failed, and no leadership moved.

## Method

Three nodes on one 32-core machine, `GOMAXPROCS=8` each, 30 shards. One client sends one SET at a time to the other 29
shards, for 3 s of quiet and then for 4 s of a flood. It measures all three nodes, and hides part of each stall.

- APPEND flood: 60 connections each repeat a SET of 100 KB and 1,000 pipelined APPENDs to that key. They offered 5 to 9 times
  what the shard applied before the changes, and 10 to 11 times after them, because refusals became faster.
- SET flood: 100 connections each repeat 1,001 pipelined SETs of 100 bytes. The shard applied all, about 1.3 M a second.

## What the profiles showed

These were taken on an overloaded machine, with 20 connections.

- An APPEND allocates three copies of the value. With a small live heap, each node collected 13 to 20 times a second, and
  marking took 29% of the leader's CPU. With `GOGC=off` the p99 fell from 86 to 16 ms (one run each, quiet 8 to 9).
- Writes past an entry's output limit wait in the shard's queue, each with its own timer. Thousands of timer goroutines
  contended for one mutex, and had 95% of the scheduler delay in the execution trace.

## Changes

1. `adjustGCPercent` aims at one collection a second, while the heap stays within half of the memory limit. It costs resident
   memory on a busy node with little data, and does nothing for a large heap. `GOGC=off` was rejected: every node would
   grow to its limit.
2. Waiting writes share one timer per millisecond. Mutex waits in 2 s of trace fell from 3,404 to 0.5 goroutine-seconds.

On an idle machine, with old and new alternating; the quiet p99 was 1.05 to 1.33 ms:

| Flood | Build | p50, ms | p99, ms | Collections | CPU-seconds |
|---|---|---|---|---|---|
| APPEND | 4aef61d | 1.24, 1.44, 1.41 | 5.6, 5.7, 5.9 | 1,131, 1,039, 1,186 | 37, 43, 39 |
| APPEND | Change 2 alone | 1.26 | 5.6 | 1,224 | 37 |
| APPEND | db5aa7c, both | 1.02, 1.10, 1.13 | 6.2, 6.9, 6.6 | 85, 77, 103 | 24, 22, 23 |
| SET | 4aef61d | 1.85 | 9.4 | 136 | 32 |
| SET | db5aa7c | 1.86, 1.81, 1.78 | 11.1, 9.8, 9.7 | 17, 24, 21 | 30, 31, 31 |

The flooded shard applied 72, 68 and 69 thousand APPENDs before, and 65, 59 and 75 thousand after.

## The wrong guess

The overloaded machine suggested that collections cause the p99. There, stopping the world waits for descheduled threads:
7 to 9 ms a cycle, against 0.5 ms when idle. On the idle machine the p99 did not improve, and is about 15% worse, under
the higher offered load. The changes stay because the APPEND flood takes 40% less CPU, the median is lower, and busy cores
suffer less (86 ms before, 23 and 34 ms in two noisy runs with change 1).

The cause of the remaining p99 is unknown. The SET flood has it with few collections and no waiting writes. Untested
candidates: all shards share one FIFO of proposals and one log frame, and many connections that each parse 1,000 commands
occupy every processor. Admission counts a pipelined batch as one write and always admits 32, so it bounds neither. The
next step is an execution trace on an idle machine.
