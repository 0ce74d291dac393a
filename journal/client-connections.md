# Client connections: pipelining, ordering and memory

**Problem.** A write takes one or more milliseconds to commit, and up to 40 ms more in a barrier. The goal is 800,000
pipelined and 115,000 unpipelined writes/s. A connection must keep many commands in flight, answer in order, let a read see the
writes before it, and still not let one client take the node's memory.

All figures are from a 32-core machine that other builds and tests were using (load average 36 to 50), with 6 nodes, 180 shards,
3 replicas, 200-byte values and the load generator on the same machine. They are noisy. No quiet machine was free for these comparisons.

## Goroutines

Chosen: a reader that submits and never waits, and a writer that sends whatever prefix of the queue is finished. A completion takes
one mutex and wakes the writer only if it is the oldest unfinished call. The frontend allocates nothing per SET (`BenchmarkSet`).

| Variant, alternated with the chosen design | Measure | Variant | Chosen |
|---|---|---|---|
| Submit each command alone (`maxBatchCount = 1`) | writes/s | 766k, 1,357k, 1,463k | 1,487k, 1,620k, 1,087k |
| | writes per server CPU-second | 82k, 101k, 102k | 119k, 115k, 85k |
| Wait for a batch's replies before the next read (`waitForAllCalls` before `Fill`) | quiet p50, ms | 3.8, 18.2, 3.9 | 23.2, 6.3, 2.7 |
| | barrier p99, ms | 11.7, 79.5, 58.9 | 51.6, 20.9, 5.0 |

    stillpoint bench --dir D --peak --concurrency 16384 --duration 4s
    stillpoint bench --dir D --rate 22500 --connections 1 --duration 3s --snapshots 6 --no-check

The chosen design won two of three pairs in both comparisons, and the ranges overlap, so **neither gain is established**. I had expected
batching to be a large factor; in the medians it is about 10 to 15%. The second choice rests on an argument: a serial connection
makes a write wait for the previous batch to commit, and during a barrier for its hold as well.

Unpipelined (`--peak --no-pipelining --concurrency 768`): 147k, 186k and 162k writes/s.

CPU profile of one node, 2 s:

| Load | Reader, with the submission to `kv` | Writer | Completion | Of these, socket calls |
|---|---|---|---|---|
| Pipelined | 22% | 9% | 6% | 3.5% in writes |
| Unpipelined | 18% | 19% | 2% | 17% in writes, 9% in reads |

Unpipelined, two thirds of the frontend's time is the one read and one write that each request needs, and the scheduler takes
another 20% of the node. Parsing alone costs 63 ns per SET (`BenchmarkCommandReader`). Not tried: writing replies from the apply goroutine,
which saves a wake-up but serializes all socket writes behind apply; and an epoll loop, which would lose `crypto/tls`.

## Order within a pipeline

| Option | Why not |
|---|---|
| A read waits for all earlier writes | Stops the reader, so the writes behind it start one commit late. Zipfian mixed pipelines would do that constantly. |
| Every read behind a write goes through the log | Costs a log entry per read |
| A fixed table of hashed slots | With 100 transactions in flight and 512 entries, about one in five would wait for a false conflict (computed, not run) |
| **A map from key hash to the sequence number of its last use** | Chosen. 3 to 4% of a node's CPU in the profiles above. |

Only the reader touches the map. An entry is obsolete once the pipeline's finished sequence passes it, so completions do no work for it. A read
goes through the log only if its own key has a write in flight. `TXN` is not ordered by any one log, so the reader waits for conflicting calls.
Two transactions that share only `INCRBY` and `IFGE` keys overlap, or a hot account would be limited to one transfer per round trip and
connection. The price is that such a guard can miss a credit pipelined just before it; docs/commands.md says so.

Removing the ordered read, or the wait before a `TXN`, makes `order_test.go` fail.

## Memory

A 20-byte GET can produce a 4 MiB reply, and its size is unknown until it is read. A fixed count of reads in flight is either too small for
throughput or too large for memory, so the window adapts like TCP slow start: from 4 values to 256, and back to 16 MiB worth when replies are large.
A client that warms the window with small values and then asks for large ones can still cause one burst of up to 1 GiB before it is closed.

My first total limit closed the largest connection as soon as the sum passed it, as Valkey's `maxmemory-clients` does. On review that was wrong
twice: 16 well-behaved clients writing 4 MiB values would exceed the 128 MiB minimum, and so would 1,000 idle pooled connections that had each kept a
128 KiB buffer. Now large requests wait their turn, idle buffers are released under pressure, and only stalled connections are closed below
twice the limit (`memory.go`).

On a real node with `--memory 1GiB` (client limit 128 MiB):

| Client behavior | Result |
|---|---|
| 20 connections pipeline 1,000 GETs of 4 MiB each and never read (80 GiB of replies) | 13 were closed within the 3 s observed; resident memory peaked at 528 MB; the slowest SET of another client took 80 ms |
| 48 clients write and read 4 MiB values at once | No error; peak 810 MB |
| redis-py sends 1,000,000 SETs before it reads a reply | All OK |

The last case is why a connection may queue 64 MiB. Such a client deadlocks against any finite limit; the write timeout then ends it.
