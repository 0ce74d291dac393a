# Continuous backup

## Problem

In 0.1 all work of a snapshot started at its cut: a point read for each changed key, then merges and new bases, under a
pin on every node. Its duration grew with the interval and the data (88 s for 4 minutes of SETs on a dense node), the next
cut waited for it, and a restore lost up to an hour of payments.

## Options

**A faster export at the cut.** This was calculated, not built. A customer's node changes about 3 GB an hour. At the 150 MB/s
that a busy node can spare, that is 20 s, and a shard's new base adds 17 s. It misses the goal of 10 s even if it is perfect,
and it leaves the hour of lost payments. The sequential reads that it needs are the same change log that the other option uses.

**A cut every 5 s that uploads only its changes, and merges in the background.** This is what exists. A snapshot is such a
cut with a name, so there is one mechanism, and each hourly snapshot has been rehearsed 720 times.

## Decisions within it

- **The coordinator keeps no chain.** It has one index and eight integers for each shard. A point at 12,000 shards costs it about
  0.1 CPU-seconds (profile of 6 points on 6 nodes; a third of that merges shard tables), so the pauses that 0.1 sprinkled over its
  loops and its extra memory limit are gone.
- **Independent merge jobs, not rounds.** The first design merged all shards in one round every 15 minutes, so that a cut needed two
  ranges of job numbers, and collection was arithmetic. But one cold shard then kept every hot shard's old bases for a week, and one
  slow node held up the round. A job now belongs to one node, and the next cut adopts it whole.
- **Small bases go into the cut itself.** Sending every base through a job looked cleaner. But a small cluster's first snapshot would
  need two barriers, and a shard whose leader keeps moving to replicas without its changes might never be ready. A member therefore
  exports up to 256 MiB within the attempt, and defers above that. The attempt after a deferral has no limit, or a heavy load could
  defer for ever.
- **Measure before a new base.** The coordinator cannot tell an insert from an overwrite. Assuming overwrites re-bases a growing
  shard at every growth of 70%, which costs 2.4 uploaded bytes for each new one, on top of 2 for the change and its merge. The
  replica now scans the shard first, and merges instead if the chain is under 1.6 times its size.
- **Two attempts a period.** Points retry once and then wait, and only the first failure of a period counts against a member.
  Otherwise a stall of 3 s would move a node's leaderships for 10 minutes.
- **No barrier while the repository is down.** The statement that abandons the failed upload is retried, and serves as the probe.
- **Idle clusters still run the barrier,** and discard the cut. That costs no request, and it lets the age metric say that nothing is at risk.

## The policy, on a model of sizes

`TestChainsAndUploadsLevelOff` runs the real manager for 8 simulated hours. Sizes are expected values, not measurements.

| Load | Uploaded / changed | Worst chain / live | Longest chain |
|---|---|---|---|
| Uniform overwrites | 2.93 | 1.95 | 191 |
| Hot keys | 2.20 | 1.96 | 50 |
| Inserts | 1.98 | 1.00 | 215 |
| Queue | 1.84 | 1.67 | 189 |
| Deletions | 1.76 | 1.78 | 195 |
| Payments | 2.16 | 1.69 | 196 |

A deletion counts as the bytes of the record that it removes. Counted by its tombstone, no policy can keep both bounds.

## Measurements

One run on 6 virtual servers of 4 cores with 6 GB each, under 7,500 transfers/s, to one SeaweedFS server. The load alone gave
them a median of 22 ms, which hides small costs. No cut of this run was checked.

| Measure | Result |
|---|---|
| Write p99 without backup; with points | 74 and 70 ms; 58 and 63 ms |
| Writes not yet in the repository, p99 | 5.4 s |
| Request to COMPLETE, 29 snapshots, 8 of them during a scrub | 0.5 to 1.6 s |
| The same, directly after a bulk load of 3 GB | 8.0 s |
| First copy of 12.2 GB | 55 s, or 37 MB/s a node, with a p99 of 79 to 94 ms |

**The first copy misses its 150 MB/s.** The nodes' own limit was about 120 MB/s, so the single S3 server is the likely cause, but that
was not isolated. On one quiet machine, a node with 10 GB had a p99 of 1.7 to 2.0 times quiet during its first copy, against a goal of 1.5.

Peak SETs on 3 nodes of one machine were 553, 626 and 646 thousand a second with points, and 569 to 656 thousand without.
In a soak of 55 minutes at 500 SETs/s on 220 MB, a snapshot took 0.2 to 1.0 s throughout, and the chains cycled between 1.1 and 1.55 times the data.

## Wrong guesses

- The estimate of a shard's size took the key of a tombstone for live data. Under pure deletions the chain reached 2.15 times the live bytes.
- Chains under 128 KiB were first exempt from new bases, to save requests. Deleting snapshots of a small cluster then freed nothing.
  The next attempt now writes those bases itself.
- A member could defer a shard whose merge was uploaded and waiting for a cut, while the cut waited for a merge of that shard. The
  simulator found the deadlock at seed 18.
- "A merge that ended before the barrier cannot end after the mark" is false when a follower makes it, since a follower can apply
  ahead of its leader. 3 of 3,600 seeds showed it. The member now refuses such a cut.
- The scrub of recovery points read nothing at first, because the call that it used returns shards without pieces. No test damaged a
  point. A false alarm of the reference checker, which had the same mistake, gave it away.
- Blame was reset by every successful barrier, so a member that always failed its *upload* never lost its leaderships. With an attempt
  every 5 s that meant no backup for as long as one node lacked its mount.
- "An attempt without a piece means that nothing changed" hid the deletion of a shard's last key for up to a minute. The guess was
  that a shard always keeps its header, but plain SETs never write one. The restore of an empty snapshot, and writes that only a cut
  during a canceled restore had uploaded, were the same mistake. The catalog now records when its newest point is outdated.

## Checks of a chain in 0.3

Before a snapshot is decided, the coordinator checks that its objects exist, and the nodes read its pieces, including those of earlier
cuts. A shard with a damaged piece gets a full copy, and the attempt is repeated. The check lasts a few seconds, which by default
covers 200 MB for each node of a large cluster and 3 GB in a small one. It ends early if the repository is overloaded, and the next check continues there.

Before a recovery point is decided, the coordinator checks that its new objects exist with their sizes. It checks those of earlier cuts at a limited rate, so not for every point.

A shard whose records differ greatly in size is measured after changes, at up to 1 MiB/s on average, so the deletion of a few large values is noticed.

A cut continues a chain only if the leader's log shows the entry, by index and term, at which the chain ends. Otherwise, as after a
rollback, the shard gets a new base.
