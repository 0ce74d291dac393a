# The signed sequence and the metadata of recovery points

Format 1 was built for one snapshot an hour. Three things broke it:

- A recovery point every 5 s makes a chain of a base, over a hundred merged pieces and up to 180 recent ones. At 12,000 shards that is
  several million pieces. Format 1 rewrote a sixteenth of all chains in each table, kept every chain in the coordinator's memory, and allowed 64 pieces.
- Garbage was whatever a listing showed to be unreferenced. A cluster started from copied disks therefore erased the original's later snapshots,
  and an empty `ID.deleted` file erased a held one.
- Nothing recorded a restore, a hold or a change of policy.

Sizes and counts below are exact, from `BenchmarkLargeCluster` (12,000 shards, 400 nodes, 309 pieces a chain, in memory). Times come from a shared
machine at a load average of 100 or more.

## Shard tables

| Option | Written per point | Tables per read | Result |
|---|---|---|---|
| Format 1 without its limit | 18 MB (calculated) | 16 | Grows with the chains |
| Each table names its parent | 1 MB | About 310, one after the other | Not built: 9 s at 30 ms a request |
| Each table lists every table that it needs | 1 MB | About 310, in parallel | Not built: a restoring node reads 310 objects for each shard, and a small cluster's list is larger than its changes |
| Own table, and background merges of tables | **0.96 MB, or 3.8 MB with the merges** | **at most 13** | Chosen |

Publishing a point takes 17 ms, and its statement has 2.1 KB. One shard's chain takes 20 reads and 0.9 MB. All chains take 375 MB and 2 s, streamed.

Two choices made this small. A table is an ordinary piece keyed by shard, so hashing, lookup and streaming already existed. And a writer only adds
pieces: one leaves its chain when a single other piece contains its range. Dropping a piece that two others cover together would keep slightly
fewer, but its result depends on which tables were merged first. A piece could then return after its pack was deleted.

## Collection

The cuts that use an object are consecutive. So an object of an expired or deleted cut is garbage unless the nearest retained cut on either side uses it.
Candidates come only from manifests whose hashes the cluster knows, and the retained snapshots come from its catalog. No listing decides anything.
Collecting 15 minutes of points reads 656 MB in 1,554 requests, and takes 3.8 s.

Deleting whole job directories by arithmetic on their numbers would read nothing. It was rejected because one shard's old base would keep the bases of all
shards from the same job, and because format 1 would have needed a second collector.

A randomized test (cuts, merges, holds, expiry, deletions, new coordinators, collections that crash at any deletion) checks every retained cut against a
model and looks for leftovers. In 100 seeds it found no loss, and one leak: a merged table that nothing adopted, because the next cut started all chains anew.
Deleting it in the writer would be wrong, since a deposed coordinator could delete what its successor had decided to adopt. The choice and the name of a
merge are now functions of the manifest, so the collector can name the table too.

**Wrong guess.** If a retained neighbor was unreadable, the first version kept what the nearest discarded cut referred to. That cut shares the neighbor's
tables, so it was unreadable too, and a table that was briefly absent leaked a whole batch. For an earlier neighbor the collector now keeps the objects with
lower numbers. For a later one it still keeps the batch.

## Finding the head

Every publication looks for a higher number, and S3 lists only in ascending order. A statement's name has the complement of its number, so the head is the
first name of one short page. `start-after` would serve the writer but not a reader, who does not know the number. Each statement repeats the newest
manifest and the list of runs, so `@TIME` is a binary search: at most 13 reads for 1,000 points. Forcing cut times to rise would have removed the runs,
but a clock that is a year ahead for one cut would then misdate a year of cuts.

## A full directory

A deletion needs a statement, which needs space. Each cluster keeps 1 MiB in four files. With a single file, the statements of failed attempts would use it up
long before an operator arrived, so only a deletion may use the last two.

## Reading long chains

Deciding an intent needs the start of every piece of other shards. With the first 64 KiB of each piece in its root, that is half of a 148 KB piece, so
the root now holds 8 KiB. Lookups go from the newest piece back, where a pending transaction's record nearly always is. An encrypted read used to fetch
the header, the last chunk and two spare chunks each time that it opened a piece; it now reads exact chunks and caches those at the ends. Restoring 4 shards of
8 pieces into 7 shards reads 1.12 times the stored bytes in plaintext, and 1.10 times encrypted.

**Wrong guess.** Reading the next window in the background was expected to hide S3's latency. At 30 ms a request, a chain of 721 pieces and 209 MB still took
25.5 s (`BenchmarkRemoteChain`), because each piece's first window was read when the merge reached it. Reading it while the pieces are opened, 16 at a time,
gives 4.6 s. `snapshot changes` over those 720 points takes 4.0 to 4.7 s and 2,985 reads. It is `get` at each point, over a shared cache of blocks.

The cost: one scan of a cached local directory got about a tenth slower. Three alternating runs of `BenchmarkRead` gave 415, 397 and 409 MB/s, against 465, 425 and
450 MB/s at 697fce8; three runs under more load gave as little as 295. The profile shows no single cause.

## What remains open

A repository that is rolled back as a whole, by someone who can destroy versions, shows no trace. `verify` prints the end of the history for the auditor to keep.
