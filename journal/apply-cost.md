# The cost of applying a transfer

## Problem

At the peak of three nodes, apply took half to two thirds of all CPU time ([transaction-cpu-cost.md](transaction-cpu-cost.md)). The goal of
18,000 transfers per CPU-second leaves 55 µs for everything on three replicas, so about 8 µs for apply on each.

    go test ./internal/shard/kv -run xxx -bench ApplyTransfers -benchtime 200000x

That benchmark applies the ledger workload to 90 shards of a real engine from four goroutines, with five buckets of ids in sstables. Its
rounds have 1,000 transfers, as at the peak, or 50. Figures are µs of CPU time per transfer and replica. Unless noted, the machine was busy,
and the builds of one comparison ran side by side.

## Roofline

A transfer is 11 actions (stage, finalize, and three times prepare, commit and release), 14 stored writes and 6 to 10 reads.

| Limit | Measured |
|---|---|
| A dependent load from 8 MiB; from 256 MiB | 100 to 165 ns; 320 to 450 ns |
| An independent load from 256 MiB | 13 to 23 ns |
| Prepare, commit and release of one key, in the L1 cache, without storage | 0.4 to 0.5 µs, so 1.4 for a transfer |
| The benchmark with 9 shards, 100 accounts and one goroutine, after the changes | 10.4 µs |

So misses that wait for each other were the first problem. The last row shows that most of the rest is instructions, and the first use of new memory.

## Changes

| Change | 1,000 a round: before, after | 50 a round |
|---|---|---|
| One probe for a new id | 29.3, 23.4 | |
| Votes and locks in flat tables, with short keys inline | 22.6, 19.2 | |
| Decode 32 actions ahead, and prefetch in stages | 19.2, 15.9 | |
| No effects in evidence and settled votes | 15.1; 17.0, 15.6; 16.8, and 13% fewer bytes allocated | 24.1; 26.3, 24.9; 25.1 |
| Smaller intents, prefetched before their use | 15.6; 16.8, 16.4; 16.7 | 24.9; 25.1, 23.1; 24.4 |
| Buffers of the core instead of the shard, no lookups in empty maps, prefetch of the machine and the command | 16.4; 16.7, 14.3; 15.1 | 23.1; 24.4, 21.1; 24.3 |
| Fewer and faster slot checksums, no allocation for a sum | 14.2; 14.4, 14.1; 14.2 | |
| Prefetch in the memtable's sort and cursors (time of the flush) | 3.2; 3.2; 3.3, 2.9; 3.0; 3.2 | |

Only the first three rows and the sixth exceed the noise.

**One probe.** An id was looked up in five buckets. Each lookup took a reference to the Pebble snapshot and to the file set, read the clock,
updated five shared counters, and took the apply pool's mutex twice to hand its work to another goroutine. Now the memtable's hash and the
sstables' filter ignore the bucket, so one probe of each shows that an id is new, and that path writes no shared memory. The filter is a
split-block one of our own, because Pebble's hashes the key again for each file and cannot be prefetched. A filter of all ids in the state
machine would be faster in a benchmark of seconds, but could not be rebuilt at a start with 24 hours of ids.

**Evidence** held the effects of each grant, but `shard recover` reports only ids, and nothing read them.

## Result

On an idle 32-core machine, 9a94996 takes 13.8; 12.6; 14.0; 17.5 µs for apply, and 3.3 to 3.8 for the flush. It makes 7 allocations a transfer
instead of 16. **That misses the 8 µs.** The start, 29 to 31 µs, was measured only on the busy machine.

Pipelined SETs on that idle machine, three nodes, the builds in turn
(`bench --chains 0 --warmup 1s --duration 10s --preload --connections 16 --peak --concurrency 65536`):

| | 697fce8 | 9a94996 |
|---|---|---|
| Thousands a second | 1,997; 2,341; 2,185; 2,174 | 2,210; 2,275; 2,013; 2,243 |
| Thousands per CPU-second | 117.8; 130.2; 122.7; 122.7 | 121.2; 121.8; 110.9; 122.9 |

The medians per CPU-second now differ by 1% instead of 11%, within the spread. Replication changed between the commits too, and I did not
measure which change closed the gap.

## Tried without a gain, or not built

| Option | Result |
|---|---|
| Store no vote at all, as a bound for writing votes only at a flush or a cut | 14.3; 15.1 against 12.6; 12.9. Not built. |
| Followers apply every 50 or 250 ms, so that one batch has all three visits of a vote | 6,063 against 6,111, and 8,410 against 8,617 transfers per CPU-second on three nodes, one run each |
| Transparent huge pages for the Go heap | 6,063 against 5,923, one run. They shorten a dependent miss to 170 to 230 ns, but hardly change an overlapped one. |
| `PREFETCHW` instead of `PREFETCHT0` | 14.3; 15.1 against 15.0; 15.1 |

I had expected the stored votes to be the main cost, since they are 9 of the 14 writes. They are 14% of apply, because their reused names make
them overwrites in the memtable. Keeping them in memory would need a copy of the votes as of the applied index within the barrier, while the
state machine runs ahead of that index. That is a large risk for 5% of all CPU time.

The profile is now flat: the prefetches themselves take 9%, the kernel 8%, and no other function over 4%. A much lower cost needs fewer
actions per transfer, which is a change of the protocol.

## Bounds added with this work

- **Intents** have 1/16 of `--memory`. A follower must apply what is committed, so the bound is at the leader, which refuses commands that start
  work. It refuses only on shards above an equal share, or one unavailable shard would stop all transactions of a node. Charging the account of
  transaction messages would deadlock: the outcomes that free the intents wait for that account.
- **Evidence** is retired only after every shard has answered, so it grew without limit while one was lost. That is also when it is needed, so
  the limit is high: 512 MiB a shard, after which the oldest 64 MiB go and the report has `unlisted_until`. A replica counts only what it
  has applied since it started.
- The reclaimer scanned a shard to learn whether it has ids, on the goroutine of all transactions. A flag in the header now says so.
