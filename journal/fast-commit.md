# From the request to COMPLETE in a second

**Problem.** On 400 servers with 12,000 shards, a later snapshot took 8 to 32 s, against a limit of 0.5 s ([where-the-time-goes.md](where-the-time-goes.md)). The barrier's
aborts were half of that. Nearly all the rest was waiting that the design had chosen:

| Step of one snapshot of 24.1 s | Took, s | Cause |
|---|---|---|
| Six aborts | 12.7 | Each waited 1.01 s for the interval between holds, and then a backoff that doubled to 2 s |
| PREPARE to VALIDATE | 0.5 | Each round waited for every leader |
| EXPORT | 2.3 | A stagger of up to 1 s, and slow exporters |
| COMMIT | 8.6 | The reread of older pieces, until its timeout. It read seven times the bytes of the export. |

The target is a median of 1 s, and a recovery point every second with at most 3 s of writes lost at the 99th percentile.

## The requests of COMMIT

Without the reread, COMMIT still made 17 requests one after the other for a snapshot, and 13 for a recovery point. No check was removed. Those that do not depend on each other now run at
once, with the first error in their former order as the result, and the shard table is encoded meanwhile and committed only afterwards. The search for the head of the sequence took two round trips, a listing and then
a read of the next number. It now reads the expected next number beside the listing.

`BenchmarkCommit`: 12,000 shards, 400 packs a cut, chains of 129 pieces and more, 30 ms a request, one core, the mean of 12 cuts, one run of each:

| | Round trips | Stage, ms | Publish, ms |
|---|---|---|---|
| Recovery point, before; after | 13; 5 | 280; 74 | 185; 92 |
| Snapshot, before; after | 17; 8 | 283; 76 | 281; 185 |

A snapshot's six round trips after the decision remain: the head, the statement, the head again, the manifest, the history record, and a last look at the sequence. Each is ordered after the previous one by the
format or by a bug's fix. Skipping the first when it directly follows the stage would save 30 ms, and was rejected because an outdated copy could then get a statement with a gap before it.

**I expected the coordinator's CPU to matter, and it hardly does.** `BenchmarkCoordinator` drives the catalog and the barrier through snapshots of 400 members and 12,000 shards, on one core. Each takes 43 ms: 20 for the
messages, 17 to decode the pieces and build the cut, 2 to extend the chains and 3.5 to encode the catalog's documents. I left that alone. None of it grows with the chains, and neither does the shard table.
Only the reread and the listing of packs do, because they decode every piece.

## The reread

| Option | Verdict |
|---|---|
| Leave it to the daily scrub | A later snapshot on 3 nodes fell from 4.8 to 1.8 s, and from 817 to 36 requests. But a small cluster would build on damage that it can find in milliseconds. |
| Start today's check with the request, on all nodes | Rejected without a run. On 400 servers it had read 12 GB in 4 s, which is most of that repository's rate, and the export would have to share that. |
| Let one check run through the decision | It needs two ways to report, and a third for a successor. |
| **Three parts** | Chosen |

1. The *early check* reads the previous cut from the start of each attempt, on 4 nodes. It changes nothing, and only remembers the intact and the damaged pieces.
2. COMMIT waits for it, lists the packs and reads what remains, for 230 ms in all. With over 512 KiB of shard tables, about 8,000 pieces, that cannot end in time, so it does not wait at all.
   It still fails the attempt for damage that the early check has found.
3. Otherwise the decision records a *pending check*. The coordinator, or its successor, then runs the former check for its full 3 to 8 s, and hands its findings to the scrub.

The pending check uses at most 16 nodes, where the former one used all. **In a large cluster it therefore reads less than before**, which was 0.04% of 30 TB. With 400 nodes and 8 reads each, it would
otherwise put 3,200 requests in front of the next recovery points' uploads. That is reasoning, not a measurement.

Moving the check had three consequences that the plan had not named:

- **Retention could delete the last intact snapshot** for a new one that its check was about to fail. A snapshot with a pending check now displaces none, and `prune` and `delete` wait for it.
- **`scheduled@TIME` would have named the FAILED snapshot.** The replacement keeps the scheduled time, and the selector passes over a FAILED one.
- **A repository that damages everything would cause full copies without end,** so a request gets at most two replacements.

My first version did not end in time even for 90 shards: with 30 ms a request, the median `check` was 232 ms and every check was pending. The visit of the tables read one block of each in turn, and did so
three times. Small tables now come through a cache, in one round trip. The median then was 100 ms with a point every 5 s, and no check was pending. With a point every second, the chains
have too many packs after half a minute, and the snapshot waits the whole 232 ms.

A recovery point listed its packs for up to 1 s before its decision, once a minute in a large cluster. With large tables that listing now runs beside it. It and the pending check's listing
now meet later barriers, so they use only a quarter of a core while an attempt runs.

A safety snapshot checks only its new pieces, but decoded all tables behind the fence to find them, which took its whole 2 s on 400 servers. It now takes them from its own table. The older tables are
checked against their hashes before the fence, and behind it only if that has not succeeded.

## The stagger

It [lowered the export's p99](barrier-scale.md) on 12 processes that shared 8 cores, and cost up to 1 s. An increment is one small upload from the change log, and the pacer limits it anyway. A member now waits only if it has 8 MiB of
full copies to write. "Any full copy" would have kept the stagger for ever, because a small shard gets a new base within an ordinary attempt.

## Retries

The members' budget of holds replaces the catalog's interval of a second. A delay is retried after 25 to 75 ms. Two things keep the former waits, because the limits of a request count attempts and not time:
the retries after the 20th back off, or 100 attempts would not outlast an overload, and failures of the repository or a disk stay a second apart, or three would end a request within 0.2 s.

With a point every second, a request usually meets a running one. Waiting for it would add up to a whole attempt. The request now cancels a point that is still before COMMIT after 100 ms, and its snapshot serves as that point.
Cancelling at once would abandon uploads in small clusters too, whose exports end sooner, and a member may hold again only after 200 ms.

## End to end

3 servers, 90 shards, 1,500 transfers a second, a point every 5 s, and SeaweedFS behind a proxy that adds 30 ms, all on three cores. Medians of 7 snapshots in ms, one run of each, with the largest in brackets:

| | `snapshot create` | EXPORT | COMMIT | Its stage, check, decide, publish |
|---|---|---|---|---|
| 0.3.1 | 1,517 [2,151] | 233 | 1,021 | |
| Now | 754 [884] | 206 | 442 | 97, 100, 4, 237 |

Three servers had a stagger of only 120 ms. A cluster of 12,000 shards did not form on three cores, so that size has only the two benchmarks.

## What 48 servers showed

A run on 48 cloud machines had the new COMMIT and no stagger, but still the second between holds. At 750 transfers a second for each server, a snapshot took 0.39 s at the median, of which COMMIT took 0.12.
With a point every second, the lost writes were 2.2 s at the 99th percentile. At 2,000 a second with two slow machines it took 3.1 s, of which EXPORT took 1.5. That had two causes that I had not expected.

**The last exporter was the busiest server, not a slow one, and it waited for its own pacer.** A snapshot processed 388 MB to upload 27. That server had 2.5 times the mean, or 20 MB, which takes 1.3 s at the pacer's floor of
16 MiB/s, and it took 1.39. On three local servers, 78% of the processed bytes were the evidence of transactions, which the export skips, and the pacer charged them like bytes that are compressed and uploaded.
A skipped value now costs a sixteenth. For 3 s of 3,000 transfers a second, that lowered the charged bytes from 9.3-11.5 to 2.9-3.3 MB, and EXPORT from 133-259 to 71-77 ms (three snapshots each, on a busy machine). Seeking past the evidence would also
save the time to skip it, but the merge of the change log's runs cannot seek.

**With one snapshot after the other, the pending check never ended.** In a later stage it was reading in 45% of the samples during EXPORT, and COMMIT took 0.66 s, on a store of 144 MB/s. A check that follows another within a minute
now uses 2 nodes, and no early check of a large cut starts beside it. Each continues at the shard where the last one stopped. The gain of that is not measured.

## Not built

**Overlapping attempts.** The plan was to start a point from the previous marks while that cut commits, and to fail both if the earlier fails. With points back to back that each take D, a lost site loses up to 2 D, and
overlap subtracts one COMMIT from that. COMMIT was 2 to 9 s when this was planned, and is now about 0.2 s for a point: 166 ms of requests, 20 ms of CPU and a write in the system group. Without overlap, the target of 3 s allows
a D of 1.5 s, which leaves 1.3 s for the barrier and the export. With it, that would be 1.4 s. That does not pay for chains that depend on an undecided cut. If it is ever needed, start the next
attempt at the *decision*: the chains are extended by then, a decided cut cannot fail, and a successor already starts attempts in that state. That hides the 92 ms of publishing.

**A follower that repeats a late export.** A follower would stop applying at its hold, apply up to the leader's mark when told, and pin there. After 250 ms, the coordinator would give a late exporter's shards to it too.
Every cut would then pause and pin all followers, for the sake of a few. It also needs the cut clock on followers, a second round of the transaction checksum with other owners, and the deletion of the losing pack, which no cut refers to.
It was not built, because it could not have been simulated in time, and its gain is unknown: a slow machine now passes its leaderships on, and so exports nothing, the late exporter on 48 servers was a pacer's doing, and a second upload does not help a saturated repository.
The slowest member therefore still sets the end of EXPORT, and one that freezes there costs the 5 s until the attempt aborts. The `median_ms`, `p90_ms` and `slowest` of EXPORT in the history show what it would gain.
