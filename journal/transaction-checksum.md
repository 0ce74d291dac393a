# The transaction checksum

## Problem

A mark said that a cut might have half a transfer. Nine packages had to pass it on, through recoveries, restores, upgrades and starts from copies.
Each path that dropped it, and each loss that nobody reported, gave a COMPLETE snapshot with a partial transaction.
Now each cut computes that fact. [The manual](../docs/transactions.md#transaction-checksum) has the rules, and `models/checksum` checks them.

| What | Where |
|---|---|
| Terms, shares and the counted flag | `record/checksum.go`, `txn/checksum.go` |
| The sum of a shard | `kv/checksum.go` |
| The corrections, for members and for `snapshot verify` alike | `record/cut_checksum.go` |
| Queries between nodes | `backup/checksum` |
| Lifetime of the pins, and the total | `barrier/checksum.go` |
| A round without a repository | `snapshot/checksum_round.go` |

Only the first three rows depend on the commit protocol.

## Decisions

**The counted flag is bit 62 of the attempt's sequence.** A separate field would have changed actions, votes, waiters, staged records, evidence, redo steps
and five messages, and each could have dropped it. The bit travels wherever the attempt does. It costs one byte in a stored attempt, and looks like the jump of
sequences after a restart. Sequences start at 4,096 times the Unix milliseconds, so no earlier release has reached it.

**The header is written once for each command,** not for each term.

**Members query each other.** The options, for 400 nodes with 50,000 unfinished transfers on three shards each:

| Option | Cost | |
|---|---|---|
| Send all grants to the cluster coordinator along the barrier's tree | About 8 MB into one node for each cut, by calculation. That node also leads shards. | Not built |
| Typed calls | Their connections close after 5 s, so most cuts would make up to 399 TLS handshakes on each node. | Not built |
| Packets on the connections of transactions | 783 packets with 34 kB from each node, in 15 round trips (`TestRoundOf400NodesTakesFewRoundTrips`, in one process). No packet without votes. | Chosen |

Uploads start at random times within a second on such a cluster. The queries start at once, so that second covers them.

The first version used only the lane of transactions. Its reader blocks while the transaction core does, or while that has no memory, so a cut
depended on the progress of transactions. Resends now go through a random relay too, and then over the barrier's lane.

**The state pin is separate from that of the export.** An incremental export pins no state, and releases each shard that it has read. Other members may ask later than that.
The coordinator's first poll after the last sum releases the state pins, so a long upload keeps no old versions on disk.

**A round without a repository has a second `barrier.Node` on each server.** As an attempt of the catalog, it would have waited for the repository and for a running export.
The two nodes share the limit of one hold a second. A round that this limit refuses delays the next cut, or recovery points at that interval would starve it.

## Checks

The simulator compares the members' total with that of the stored cut, at every cut of its transaction workloads. In 40% of those runs the upgrade is finalized under load.
After a shard recovery, the total must change if and only if the resolved keys and id of some transaction disagree. 12,000 restore seeds checked 50,547 cuts, 448 of them partial.

Two of these seeds gave a false alarm. A restore failed before `upgrade finalize` and was resumed after it, so some shards were staged without shares and others with them.
Real nodes would have noticed the changed source and staged again, but the coordinator relied on that. It no longer resumes such a restore.

`test/mutation/checksum_test.go` has eleven mutants, eight of which the simulator's assertion finds.

An independent test found another false alarm. The model has one use of an id, so it reverses the terms of each committed record that a redo replaces. But an id can be used
again after its retention, and a home that falls back to an old cut then has the first use, whose parts stay applied. Equal digests did not tell the cases apart.
The redo now also requires that the home was re-formed between the two attempts, and that the first record is in the open bucket. An id that was reused across a recovery, whose home
later falls back by more than the retention, can still give a false alarm.

That test also showed that rounds which blame members without limit move the coordinator every few seconds if all links are slow. They now blame only while
a recovery prevents cuts, and only for their first failures.

On real processes, a 0.2.1 cluster was upgraded and then finalized at its peak of 26,000 transfers a second, with a cut each second, and a node was killed.
`snapshot verify` computed the total 0 for all 8 cuts before and all 21 after.

## Cost

Four cores of a shared, busy AMD EPYC ran the servers and the generator, with the payment workload. The three builds alternated. *Off* is commit 0f1beac with the feature disabled.

| | 0.2.1 | Off | On |
|---|---|---|---|
| 16 nodes, 96 shards, 500 transfers/s: median time until COMPLETE of 15 snapshots, ms | 735, 753, 774 | 796, 782, 783 | 789, 798, 781 |
| The slowest of them, ms | 817, 779, 821 | 980, 837, 811 | 923, 915, 833 |
| Median of their longest holds, ms | 3.6, 4.1, 6.1 | 6.0, 4.3, 3.0 | 4.9, 5.1, 4.5 |
| p99 of writes during exports, ms | 21, 17, 23 | 14, 13, 18 | 18, 19, 16 |
| 3 nodes, 24 shards, peak load: server CPU for a transfer and a read, µs | 104, 122, 116, 114 | 121, 129, 126, 94 | 109, 120, 123, 111 |

The time until COMPLETE is 4.7% above that of 0.2.1, and 0.3% above that of the same code without the checksum. One member took 12 to 15 ms for its sum on 16 nodes,
and 44 to 74 ms for 1,800 to 3,200 queries at the peak load.

The CPU cost is within the noise of this machine, which is about 15%. `BenchmarkApplyTransfers` did not resolve it either: with 1,000 transfers a round, five runs took 8.5 to 13.6 µs
uncounted (median 11.2) and 11.6 to 12.9 µs counted (12.6). With 50 a round, the medians were 17.8 and 17.3 µs. Nothing has run on 400 real nodes.

## The rules in 0.3

Each shard keeps a 64-bit sum. A *term* is a hash of an attempt and one of its shards.

| Event | Effect on the sums |
|---|---|
| A shard applies its part, at the commit or in a redo | It adds its term. |
| The home stores the committed record | It subtracts the terms of all parts. |
| A redo reverts either | The shard reverses the change. |
| A restore | The new shards get pseudorandom shares of the cut's total, so that the loss of any one shows. |

At a barrier, each member also pins the state of its shards. During the upload, it corrects its sums for unfinished attempts: it asks the
other members' pins for the record of each of its grants, and then for the other votes of each staged record. Only nodes that share an unfinished
attempt exchange messages, and no write waits for them. Each member reports one number, and the manifest stores the total.
