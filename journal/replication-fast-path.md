# A fast path beside Raft

## Problem

On many nodes or at a moderate rate, nearly every action is its own Raft entry. Each replica ran several `Step`s and two or more `Ready`s for it.
With `benchmarks/transferprofile/measure.py` on 32 cores, replication without its system calls and allocations took this share of the CPU time (one run each):

| Payment load | Replication | Sockets | Scheduler | Log | Replication with the fast path | Allocations a transfer, before and with it |
|---|---|---|---|---|---|---|
| 12 nodes, 15,000/s | 16.7% | 20.7% | 16.4% | 5.8% | 11.5% | 144; 86 |
| 48 nodes, peak | 19.9% | 17.4% | 4.3% | 4.7% | | 102 |
| 3 nodes, 512 in flight | 12.5% | 11.7% | 13.9% | 1.9% | 9.2% | 69; 41 |

So even free replication could not give three times the transfers per CPU-second.

## Decision

`fastPath` appends, acknowledges, commits and ticks a steady group without calling Raft. Before any other input, it replays its progress to Raft as one append, one sync,
one acknowledgement of each voter and one apply, and panics if the two states then differ. Messages and log records are unchanged, so it needs no cluster version.

I first meant to append to `raft.Storage` without telling Raft. Its unstable log keeps an offset, though, and would panic at the next append. The replay therefore passes
the durable entries without their data, and hides them from `LastIndex` meanwhile.

The simulator runs the path and counts its entries. It detects mutants that acknowledge before the sync, commit without a quorum, or lose unsynced entries in the replay.
Raft still runs for entries above 32 KiB, and on a leader with a learner or with a follower that is down or lags.

## The goals are missed

Three alternating runs on 32 cores, with `measure.py --no-profile --warmup 1 --window 2`. The middle column is the last one's build with `tryEnter` always false.
**The host delayed the CPUs by 40 to 217 s in each series,** and syncs took 0.8 to 9.5 ms, so only the allocations are precise.

| Payment load | Figure | 0.2.1 | 0.3 without the path | 0.3 |
|---|---|---|---|---|
| 12 nodes, 15,000/s | CPU, µs | 1,260; 1,110; 1,221 | 1,118; 1,181; 1,181 | 1,052; 1,100; 1,178 |
| | Write p99, ms | 18; 25; 16 | 39; 36; 31 | 41; 29; 28 |
| | Allocations | 161; 153; 165 | 111; 115; 117 | 61; 59; 63 |
| | Raft batches | 2.6; 2.1; 3.9 | 1.5; 1.1; 1.6 | 1.9; 1.6; 2.4 |
| 48 nodes, peak | CPU, µs | 708; 518; 508 | 546; 535; 519 | 568; 451; 472 |
| | Write p99, ms | 394; 251; 250 | 1,498; 540; 1,112 | 877; 645; 681 |
| | Allocations | 131; 127; 124 | 94; 91; 96 | 61; 51; 53 |
| 3 nodes, 512 in flight | Thousands a second | 28; 35; 38 | | 37; 41; 42 |
| | CPU, µs | 418; 399; 382 | | 438; 438; 417 |

By the medians, the path saves 7% of the CPU time on 12 nodes and 12% on 48. On 12 nodes it sends more batches, perhaps because shorter rounds share less.
The p99 is above that of 0.2.1 with and without it, and its cause on 12 nodes is not isolated.

## Options that were not kept

One run each, so differences below a tenth mean little. The control took 1,278 µs a transfer on 12 nodes, and served 44,400 a second with 512 in flight.

| Option | Result |
|---|---|
| Exclusive rounds of 1 ms; of 2 ms | 1,203; 1,114 µs, with half and a third of the Raft batches. The reads' median rose from 1.8 to 2.6 and 3.5 ms, and 512 in flight fell to 36,900 at 1 ms. |
| Followers apply after 200 ms or 512 KiB | 1,266 µs; 539 against 531 µs on 48 nodes |
| Quorum checks wait for the running sync | Half the Raft batches with 512 in flight, a millisecond more for reads, and no visible saving of CPU time on a busy host |
| `GOMAXPROCS` of 2 instead of 6; of 1 | 820; 493 µs, at a p99 of 70 and 447 ms. Waking idle threads is the largest cost at this load, but with few threads the tail grows. |
| One append for all groups of a replica set | Not built. They already share a packet and a sync, and encoding and decoding their items is under 1% of the profile. |
| Applying on the goroutine that read the acknowledgement | Not built. The gate or a read from disk would block that peer's quorum checks, and so reads. |
