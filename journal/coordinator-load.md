# The coordinator's own writes during a snapshot

## Problem

The coordinator also leads shards. With 1,000 one-thread processes it delayed their writes by up to 1.1 s during EXPORT and COMMIT,
needed 4.6 s to commit, and lost its role twice in 100 snapshots. P4 allows 100 ms. Pauses in its loops
([barrier-under-saturation.md](barrier-under-saturation.md#the-slow-writes-of-the-export-window)) had not been enough.

    go test ./test/snapshot -run '^$' -bench Scale/nodes=1000 -benchtime 1x -timeout 0 -v -rate 500 -threads 1

That load sends one write a second to the coordinator, so it missed most stalls: one run showed 57 ms with code that stalled for 141 ms.
The benchmark now also writes to one of the coordinator's shards every 5 ms. The *probe* column below is such a client, during
25 to 70 s of the later snapshots.

## Steps

Each row adds to the one before. Each is one run of 100 snapshots on 32 cores that other work also used.

| Change | Median COMMIT, ms | Slowest write of the load, ms | Probe: slowest, and count over 100 ms |
|---|---|---|---|
| None | 4,622 | 1,108 | 554; 87 in 70 s |
| Chains stay encoded (e691544) | 1,455 | 628 | |
| The memory limit follows the shard count (0ef84a1) | 305 | 156 | |
| Listings pause every 32 files, and tables are hashed one at a time (5143678) | 316 | 172 | 141; 3 in 25 s |
| Each goroutine extends the pause (bdf23ff) | | | 193; 5 in 70 s, on a busier machine |
| At most three listings at once (9bfa38d) | 359 | 67 | **85; 0 in 70 s** |
| A second thread for the coordinator (not kept) | 332 | 99 | 73; 0 in the whole run |

**Chains.** A decoded piece takes 160 bytes and has three pointers, and the customer's 12,000 shards have about 50 pieces each. The coordinator held five
copies: the members' reports, its cache, the predecessor's tables as read back, their assembled chains, and those of the check before the upload. It also compressed the chains again for each
member's plan. It now keeps each shard's descriptor as the member sent it (`repository.Summary`), returns those bytes as the next plan, and decodes one chain at a time to
build the table. The predecessor's tables are still read before each commit, but only hashed. The stored format is the same.

**The memory limit was the main cause**, and I had missed it, because the earlier profile was of 400 processes, whose budget is larger. `dev` gave each of 1,000 nodes 64 MiB, and the coordinator's
live heap was 45 MB. So the Go runtime collected without a pause: 2,500 cycles in three minutes, and 63% of the CPU time. A coordinator now allows 24 KiB per shard, of which a
quarter of its budget is assumed free, and raises its limit by the rest, with a warning. The default budget covers 16,384 shards. Refusing such a budget was the alternative, but then `dev` would need 1.5 GiB for each of 1,000 nodes,
since any of them can become the coordinator.

**Listings.** An execution trace showed goroutines that waited 130 ms in the run queue, all behind `lstat`. COMMIT checks that every pack exists, in 32 directories at once.
My first two fixes were wrong or too weak. Pausing did nothing, because the 1 ms had passed before the last of 32 goroutines had reached it. Extending the pause still left bursts of
32 steps, and a write waits for one at each of its goroutines. Only the limit helped. S3 keeps 32 requests, since those wait for the network; its effect on the run queue was not measured.

On the final code (80070ec), the slowest write of the load and of the probe took 63 and 55 ms at 1,000 processes, and 79 and 72 ms at 400. A run at 400 beside
other work had 95 and 91 ms. The median longest hold at 400 was 9.2 ms, against 7.9 in an earlier report. That is the machine and not the change:
alternating runs of 30 snapshots gave 9.5 and 11.2 ms before it, and 10.1 and 10.4 ms after.

## The customer's chains

Those runs have short chains. This one has the customer's table: 24 nodes with three threads and 2 GiB each, 12,000 shards, 4 M keys, and 12,000 uniform writes/s, so that
each shard gets a piece in each snapshot. Retention keeps 10, so a sweep follows each of the 70 snapshots. One run each:

| | Before | After |
|---|---|---|
| Probe: p99, slowest, ms | 12.9, 69 | 7.1, 31 |
| Export window of the load: p99, slowest, ms | 10.3, 100 | 8.2, 72 |
| Peak resident memory of the coordinator, above another node's | 820 MiB | 390 MiB |

A sweep, a scrub and a new coordinator still decode whole tables, which is most of what remains.

## A coordinator that leads no shards: built and removed

Built in d7ee8ef and removed in 7842b2b. From 1,024 shards on, the coordinator gave up its leaderships, which makes P4 independent of its work. I expected that to cost one node in 400.
But leadership moves only within a copyset, so on the placement model its two peers led 1.49 times their share, permanently. A full export takes as long as the node with the most
data, so each would have been half as long again. It ran only on the model. Spreading that load needs voters that store no shards at all, which is the next step
if the coordinator's work grows.
