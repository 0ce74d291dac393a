# What a transaction logs and stores

## Problem

At the peak of three nodes, a payment took 125 µs of CPU time. Apply was 41% of that, and flushes 8%. The roofline of apply is 4 µs for
three replicas. The goals were 1,000 log bytes instead of 2,700, 400 stored bytes instead of 1,140, and 10 allocations instead of 50.
[apply-cost.md](apply-cost.md) has the earlier work.

## Method

    benchmarks/transferprofile/measure.py NAME --binary SERVER --bench-binary BENCH
    go test ./internal/shard/kv -run xxx -bench ApplyTransfers/1000 -benchtime 100000x

All runs had four cores of a busy machine. The CPU time of one build varied by 15% between runs, so only bytes, counts, shares of a profile
and the benchmark's figures can be compared. Each figure is one run.

## Changes

| Change | By itself |
|---|---|
| The leader compresses an actions command with S2 when it gets its entry | Log bytes: 2,697, then 1,345; 1,176; 1,200; 1,231. Replication bytes: 1,819, then 934; 813; 827; 843. **It takes 3.8% of the CPU time**, two thirds of that for decompression. |
| The votes of a command share one page, and two bits say what has become of each | Apply per replica: 11.9; 12.0; 11.1 µs, then 9.8; 9.9; 10.5. With 50 transfers a round: 20.9; 19.1; 19.9, then 17.6; 19.2; 17.8. The memtable's share of a server fell from 8.7% to 6.0; 6.0; 5.8%. |
| The lock keeps its counter, the home keeps its staged records, and pooled intents keep their holders | Apply per replica: 12.4; 11.5 µs, then 9.9; 10.2. Allocations of the servers: 31, then 27. |
| A `SET` with a `PEXPIRE` reads nothing | Not measured by itself |

In a profile, the second change about pays for the first. **All three goals are missed, and apply is still about 40% of the CPU time.** Its profile is flat: the
largest item, 6%, is prefetches that wait for memory. Most remaining allocations are Raft's, for each entry. Stored bytes did not change.

**Whole clusters do not confirm that.** One commit, with and without pages and compression, ran in turn for 4 s each. Five of six pairs were
worse with them. That may be noise, or the compression, which can run under the multiraft core's mutex. It needs a run on a quiet machine.

| µs per transfer at the peak | Without | With |
|---|---|---|
| Four-shard ledger | 86; 94; 85 | 108; 78; 95 |
| Payments, hot account near zero | 121; 137; 114 | 142; 173; 123 |

A page never changes, because rewriting it would touch as much memory as rewriting each vote. Votes of over 1 KiB keep their own record,
so that a large value does not outlast its intent. The rolling upgrade needs that path anyway.

No record depends on the two caches. The tests compare a leader with a follower that restarts before every command.

## Tried without a clear gain

These ran as two clusters at once on the same four cores.

| Option | µs per transfer |
|---|---|
| Profile-guided optimization | 267 against 274 at the peak. The build took two minutes. |
| `MADV_HUGEPAGE` on the whole heap from the start | 208 against 276 at the peak. But runs in turn gave 154; 166 against 158; 136, with 70 to 80% more kernel time. A page fault can then wait for the kernel's compaction. |
| `MADV_COLLAPSE` of resident memory, in the background | 279 against 197 at the peak, where it also flushed more. At 3,500 a second, 473; 454; 429 against 435; 443; 489, with a higher mean latency each time. |

The commit "Move the densely used heap to huge pages in the background" has the last one, and the next commit removes it. The heaps grew
throughout these short runs, so they paid for the collapses and had little time to gain. It deserves a run of minutes on a quiet machine.

## Not built

By calculation, evidence is about 640 bytes a transfer and replica before compression, and most of the stored bytes. It is kept for 10 to
20 minutes, so it does not grow with the data.

| Option | Why not |
|---|---|
| A shard omits its own part of the write set | The redo needs that part to revert a direct write, and to order lost writes by the grants of surviving shards. |
| Fewer copies of a write set | Any one surviving shard must suffice for the redo. Six copies of about 45 incompressible bytes, with the id and the journal key, already exceed 400 bytes. |
| Write sets only in retained log segments | A state transfer and a re-formed group have no old log, so each would need a second way to carry evidence. |
| The evidence of a commit refers to that of its grant | It would save an estimated 12% of the stored bytes, but a retirement or a cut can separate the two. |
| A digest of 8 bytes | 2³² hashes would find two payments with one digest. The second would get `OK` without being applied. |
| Followers apply effects | The leader would have to execute before the commit, and followers would still need the locks for a failover. The profile bounds the gain at about 12%. |
