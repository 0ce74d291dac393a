# What limits snapshots and restores at 30 TB

**Problem.** No run has had the customer's 30 TB, and [the one on 400 servers](where-the-time-goes.md) had short chains and no transactions. So we counted the work of each job on a small cluster with long chains, at commit feef6fee, and extrapolated.

**Result.** The number of S3 requests limits these jobs before bytes or CPU time do. Reduce the requests, and build no online restore.

## Measured

3 nodes on four busy cores had 90 shards, `--memory 512MiB` and 15 M keys (2.3 GB; 0.8 GB in S3), under 3,750 transfers a second, with SeaweedFS behind a delay of 30 ms. Restores ran without clients.
Times vary twofold, and counts are stable.

| Job | s | CPU-s/GB | Up / down, MB | Requests | Waits for |
|---|---|---|---|---|---|
| First snapshot | 16.5 | 11 | 675 / 1,102 | 366 | Export 8 s (zstd: 56% of CPU time), read-back 4, the check in COMMIT 4 |
| Later snapshot | 4.8 | 6, with the load | 1.4 / 331 | 817 | The check in COMMIT, 4 s |
| Restore in place, recent checkpoint | 7.0 | 5 | 0 / 803 | 3,201 | Verification; staging read 14 MB |
| In place, checkpoint 3 minutes old | 46 to 60 | 31 to 54 | 0 / 1,459 | 34,911 | GETs of single pieces |
| The same with `--memory 8GiB` | 11.2 | 6 | 0 / 1,397 | 15,290 | The same |
| Into a new cluster | 42 to 61 | 48 to 73 | 804 / 1,690 | 9,859 | Small GETs; CPU time (copies to peers 39%, upload 26%) |
| The same with 24 shards | 65 | 72 | 804 / 1,730 | 12,148 | |
| `snapshot verify` | 7.5 | 4 | 0 / 834 | 4,012 | GETs |
| Rebuild of a node | 15 | 16 | 0 / 0 | 259 | Peers |

Each hour, a node made 720 PUTs for recovery points (342 MB), uploaded 201 MB of merges, and read all of it back. It also made 720 GETs of `clusters/ID`, and 30 PUTs and about 450 GETs for witnesses and leases.
The coordinator added 11,000 LISTs. A scrub after nine restores was stopped when it had read 2.3 times the stored bytes, because of [bug 3183](bugs/3183-scrub-reread-the-source-of-each-restore.md).

## Estimated for 400 servers

The estimates assume a constant peak load, this compression (9.3 TB of bases), 35 GB/s, and one S3 partition of 5,500 GETs a second, since Amazon repartitions gradually. A chain averages 350 pieces, so a cut has 4 M.

| Job | feef6fee | Limit | Cause |
|---|---|---|---|
| First snapshot | 30 to 60 min | 4.4 min | Large pieces are read back in requests of 1 MiB: 9 M GETs |
| Later snapshot | 10 s, plus aborts | 0.5 s | The check needs 100,000 LISTs, so it always times out |
| Restore in place | 9 to 18 min | Seconds | 36,000 replicas × 60 to 120 pieces × 1.35 GETs |
| No recovery point after that | 35 min | 0 | The restored cut is read in full |
| Into a new cluster | 25 to 80 min | 7 min | 8 to 17 M GETs, and the read-back of the upload |
| `snapshot verify` | Over 18 h | 7 min | One process, whose 512 MiB permit two workers |
| Rebuild | 25 min | | It needs only peers |

A cut under payments has 36 to 62 intents for each node, with 46 to 86 references to other shards, and a full restore opens every piece of those chains too. So requests grow with shards, chain length and transactions in flight.
**The restore in place breaks first:** it is meant to take seconds, and its burst meets the first fault below.

At list prices, requests cost about $1,900 a month, and steady request rates are safe. No snapshot expires by default, so each month adds 125 to 165 TB and $3,000 to the bill. With 35 days of retention, storage costs $4,000.

## Options

Steps 1 to 6 were prototyped behind switches, with packs in memory. The combined runs restored the expected contents. Of these, 0.4 takes the first in part, and [a pack cache](pack-cache.md) in place of steps 2 and 3.

| Step | Measured alone |
|---|---|
| 1. Leave COMMIT's check of old pieces to the scrub | Later snapshot: 4.8 → 1.8 s, 817 → 36 requests |
| 2. Nodes keep their packs for the checkpoint window (under 1 GB), and replicas fetch increments from them. The cut's hashes check them, and S3 is the fallback. | In place: 35,000 → 2,700 requests, 46 to 60 → 22 s |
| 3. Read each pack once, whole, and spool it to disk | New cluster: 9,100 → 1,300 GETs. In place: 35,000 → 3,400. |
| 4. Send the queries about a shard to its reader (`DelegateQueries`) in full restores too | 9,100 → 5,800 GETs |
| 5. Serve before the upload into a new repository | 804 MB less each way; 42 → 27 s |
| 6. Replace the read-back and the full verification with checksums that the store verifies | First snapshot: 24 → 19 s. In place: 1,170 MB less, and no faster. |
| 7. Merge in tiers, to about 16 merged pieces | Scan: 372 → 204 ns a record |
| 8. Hedge slow GETs; send sstables to peers; divide `verify` by slot | Not prototyped |

Together, **a restore in place took 9.5 s and 883 requests, and one into a new cluster 19 s and 1,037**, reading the data once. At 30 TB, a new cluster would then need about 1.7 M GETs and 7 to 10 minutes. Twice the limit is unproven on 400 servers.

Step 5 delays the first recovery point, unless cuts name the held source as their parent. The prototype of step 6 only skipped the reads. The real change sends the writer's CRC-32C as a full-object checksum, and needs a probe:
**SeaweedFS 4.18 accepted a wrong CRC-32C**, in single and in multipart uploads. Stores that fail the probe must keep the read-back. Checksums do not detect later loss, so verification must still read what no recent scrub has covered.

| Rejected | Why |
|---|---|
| Bases as sstables | Ingesting costs 1.7 CPU-s/GB, against 2.2 to build them, and they are 2.3 times as large. |
| Moving the safety cuts | Skipping the cut before the fence saved nothing measurable, and the fence lasted 1.3 to 4.3 s. The barrier's aborts come first. |

## No online restore

An online restore would serve clients while the data is still in the repository.

- `snapshot serve` needed 11 to 40 GETs for each read with 35 pieces, and served 80 reads a second to 64 clients.
- Pebble linked external sstables in 2 ms, and needed 0.9 remote reads for each get. By estimate, that ideal gives under 1,800 transfers a second for each S3 partition, 0.4% of the peak.
- CockroachDB reports a p99 of 1.5 to 4.1 s while cold, against 27 ms (cockroachdb/cockroach#170230).
- It needs a new format, filters, and a read path for virtual sstables.
- Block hashes would keep wrong bytes from being served, but a lost object would show only after new writes were acknowledged. A restore could no longer fail before anything has changed.

A standby cluster is the better investment.

## Wrong assumptions about S3

These were found in `internal/repository` at feef6fee, and tests reproduced the first three. Nothing ran against Amazon S3.

1. A request fails after 5.3 s of `SlowDown`, and a restore then rereads the whole shard. Amazon answers 503 until it has repartitioned [A], so the driver should retry for minutes, and lower its concurrency.
2. A hedged GET waits for the stalled try's mutex (4.1 s), and a slow body is never hedged (9 s for 1 MiB). Amazon advises retrying the slowest requests on a new connection [A].
3. `InvalidArgument` on a later page ends a listing with success, although `IsTruncated` announced more.
4. `NoSuchKey` is taken to prove absence. After versioning is first enabled, Amazon may return it wrongly for 15 minutes [B].
5. A node's witness record gains a version every 5 s, without the incarnation's bound of 1,000. Millions of versions cause 503s [C].

Conditional writes, multipart limits and Object Lock's checksums match the SDK's documentation.

[A] Amazon, "Timeouts and Retries for Latency-Sensitive Applications". [B] S3 User Guide, "How S3 Versioning works". [C] S3 User Guide, on troubleshooting versioning; recalled, not reread.
