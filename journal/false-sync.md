# A sync that succeeds and loses the data

## Problem

Once in about 2,000 shutdowns of an ext4 file system under a running server, the node lacked a log frame that its peers had seen
(finding 13 of [promise-check.md](promise-check.md)). Either the product announced a frame before its sync, or the sync was false.

## Cause

The sync can be false. The source read was Linux 6.12; the measurements ran on 7.3.

1. A write to a new or preallocated block changes metadata, so it joins the journal's running transaction.
2. Something else commits that transaction: another file's sync, the commit timer or the shutdown. The commit fails, and the journal is aborted.
3. `ext4_sync_file` calls `jbd2_complete_transaction`, which returns 0 for a transaction that is neither running nor committing.
   Only its waiting path, `jbd2_log_wait_commit`, checks for the abort. A directory's sync has the same gap in `__jbd2_journal_force_commit`.
4. At the next mount the block is unwritten again.

`ext4_sync_file` first checks a shutdown flag, so after a shutdown ioctl the writer must lose the CPU inside the call, which is rare. **A real write
error is worse:** the commit thread aborts the journal without setting that flag, and the gap lasts from the write to the sync. No race is needed:
create two files, fail the device, and sync both. The second `fsync` returns 0 (`TestSyncFailsAfterAnotherFileFailedTheCommit`).

The log overwrites written blocks in its steady state. It writes new ones while it grows with frames of 32 KiB or more, when a zero fill ends early,
and when a segment outgrows its size. After a follower has read the current segment it also writes through the page cache, and then sleeps inside the gap.

## Measurements

`test/durability` runs 16 writers on a loop device, counts their acknowledgements in memory, injects one fault and mounts the image again.
A real-time thread takes their CPU for 3 to 6 ms around the fault. *Write errors* seals the image, so that writes fail and flushes succeed, as on a
disk without a volatile cache.

    taskset -c 0 go test ./test/durability -v -rounds 1000 -stall -timeout 2h

Acknowledged writes that were lost in 1,000 faults on ext4:

| Writer | Shutdown | Write errors | Shutdown, with the fix | Write errors, with the fix |
|---|---|---|---|---|
| Plain file, preallocated, direct | 0 | 45 | | |
| Plain file, preallocated, page cache | 1,514 | 680 | | |
| Plain file, already written, direct or page cache | 0 | 0 | | |
| Log, 2 KiB frames | 0 | 0 | 0 | 0 |
| Log, 40 KiB frames | 0 | **39** | 0 | 0 |
| Log, 40 KiB frames, with reads | **1,060** | **467** | 0 | 0 |
| Directory repository | 0 | 0 | 0 | 0 |

XFS lost nothing without the fix, in 100 faults of each kind for each writer, and its second `fsync` fails. Other file systems were not tested.
The first row explains why an earlier probe with direct writes and shutdowns saw one loss in 15,928.
The original event left no trace of its system calls, so that it had this cause is an inference.

## Options

| Option | Result |
|---|---|
| Only overwrite written blocks | Loses nothing in the table. Not built: it writes large frames twice, which [raft-log.md](raft-log.md) gave up for speed, and it protects neither the rename of a segment nor other files. |
| Sync twice | Sees the shutdown flag, but not a real abort: in the test above, repeating the sync still returned 0. |
| After the sync, make a call that starts a journal handle | **Chosen.** `ext4_journal_check_start` refuses an aborted journal, and the abort precedes the end of the transaction. |

`durable.CheckJournal` removes an extended attribute that does not exist, which starts a handle and changes nothing.

An abort lasts until the next mount, so one check confirms all earlier syncs on the file system. That covers Pebble, whose own syncs are unchanged:
after a false sync of a table or its manifest, no frame is acknowledged, and the rename or removal that truncates the log fails. This is reasoning,
not a measurement, and it needs `engine/` and `log/` on one file system. It is also why the log checks after overwrites too.

In the directory repository, a false sync of a file is followed by a link, which fails. The directory syncs after the link were followed by nothing, so
a COMPLETE snapshot could have lacked its manifest. That was never observed. They, and those of the identity files, now have the check.

## Cost

Timed inside three servers on one 8-core VM, at 10,000 writes/s and at peak, the check took 16 to 23 µs at the median and 26 to 63 µs on average, which is
1 to 2.5% of an append. Its p99 was 0.13 to 0.7 ms and its worst case 12 ms.

`stillpoint dev` and `stillpoint bench` on two such VMs, five alternating runs on each; median (range):

| | Before | After |
|---|---|---|
| `--rate 10000`, p50 ms | 1.47 (1.05 to 1.87) | 1.58 (1.16 to 2.05) |
| `--rate 10000`, p99 ms | 3.1 (1.8 to 16.7) | 3.4 (1.9 to 9.7) |
| `--peak --concurrency 16384`, writes/s | 741,000 (463,000 to 1,035,000) | 743,000 (586,000 to 821,000) |
| p99 at peak, ms | 53 (45 to 82) | 55 (49 to 88) |

The differences are well inside the spread of these VMs, which could hide a cost of several percent.

## The product's side

`TestPeersHearNothingOfAnUnsyncedFrame` stops one of three hosts and blocks or fails the sync of another. No write is acknowledged, no election is won, and
no peer sees the frame's sequence. It fails if a vote, an append response or a sequence is sent early, or a sync error is ignored. The last two are in `test/mutation`.

## Wrong guesses

- The first guess blamed direct writes into unwritten extents during a shutdown. That is the rarest of the losing cases.
- The first harness hung, because Go's collector, on a real-time thread, waited for a thread that it had stalled.
