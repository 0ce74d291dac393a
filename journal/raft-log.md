# The frame log

## Problem

Every write waits for one fdatasync on each replica, and at peak the log carries every byte. It must also tell
a torn last write from damage, and stay small enough for 1,000 nodes on one test disk.

## Format

One frame per sync, so only the last frame can be torn. A frame header has its own checksum, a random
per-segment salt and a sequence number.

- The salt makes old frames in a recycled file, and user values that imitate a frame, invalid. Recovery can
  therefore search the rest of a segment for a header: if it finds one, the bad frame was damaged, not torn.
- I first planned to store the previous segment's end in the next segment's header. That puts a header write
  and a directory sync on the append path. Consecutive sequence numbers detect the same loss, and let the whole
  preparation run in the background.
- A process that dies between write and sync leaves a frame that is readable but not durable, and after a failed
  fsync Linux marks the pages clean. `Open` therefore writes the last frame again and syncs it.
- Segments start at 256 KiB and double. An idle node has one file of 256 KiB.

## Page cache or direct I/O

The first version wrote through the page cache and filled each new segment with zeros at full speed. In a profile
at peak load, the zero fill alone was 23% of all server CPU: fresh page-cache pages are very expensive on these VMs,
and the log grows for 1 GB or more before it recycles anything.

A small loop of write and sync on an overwritten file (busy 32-core machine, one run, 3 writers) suggested only a
modest gain, because it reused cached pages:

| CPU per sync, µs | 1 KB | 16 KB | 256 KB |
|---|---|---|---|
| buffered + fdatasync | 143 | 121 | 252 |
| `O_DIRECT` + fdatasync | 113 | 109 | 173 |
| `O_DIRECT` + `O_DSYNC` | 102 | 143 | 160 |

`O_DSYNC` was within the noise, so the explicit fdatasync stays, where a test can remove it.

Commit 8829576 makes three changes, measured only together: direct writes; a zero fill paced to four times the log's
rate; and no zero fill while frames average 32 KiB or more. `stillpoint dev --nodes 3 --shards 16` and `stillpoint bench`
on one quiet 8-core VM, 6 s on a fresh cluster, three alternating runs:

| | Buffered | Direct |
|---|---|---|
| `--peak --concurrency 16384`, writes/s | 379,000, 396,000, 401,000 | 617,000, 584,000, 603,000 |
| Writes per server CPU-second | 69,600, 70,800, 70,900 | 117,500, 108,600, 112,600 |
| p99 at peak, ms | 193, 137, 128 | 56, 57, 55 |
| `--rate 10000`, p99 ms | 4.4, 4.2, 4.2 | 3.5, 3.9, 4.3 |

The runs end before the log recycles much, so they overstate the gain of a long run.

The cost is that a lagging follower's entries come from the disk. Direct reads would take one I/O per entry, and
buffered readahead can race with a direct write. So the first read of the current segment switches it back to
buffered writes, and all reads are buffered.

## A huge page for the write buffer

A direct write from ordinary memory takes one scatter-gather segment for each 4 KiB page, and the virtual disk accepts 254 in a
request. Three writers in a loop of write and fdatasync, on an idle 32-core machine, one run of 1.2 s each:

| MB/s | 4 KiB pages | Huge pages |
|---|---|---|
| 1 MiB, overwriting | 2,730 | 3,629 |
| 1 MiB, new blocks | 2,147 | 2,898 |
| 4 MiB, overwriting | 2,137 | 4,795 |

A log whose frames exceed 128 KiB therefore asks for one huge page. In the cluster that alone gave 6 to 7%
([write-path-roofline.md](write-path-roofline.md)).

## More than one write in flight: not built

The same loop shows that the disk has nothing to give for it. With 1 MiB writes, 3 writers reach 2,730 MB/s and 6 writers 2,139.
With 4 KiB writes, the median sync grows from 241 µs with 3 writers to 340 with 6 and 521 with 12, which would use up half or more of
the 200 to 280 µs that a frame waits for its predecessor, and add syncs at 60 to 100 µs of CPU each. It would also need frames padded
to blocks, and a recovery that accepts a hole before the last frame. A network volume with 1 ms syncs and a deep queue might decide
otherwise; none was available.

`pwritev2` with `RWF_DSYNC` in place of the two calls changed neither latency nor CPU by more than 3%, apart from one p99 that was
10% worse. The disk has no FUA.

## Rewriting the last partial block

An append rewrites the 4 KiB block that holds the end of the previous frame, which is acknowledged. Can a power loss destroy it?

- The earlier bytes are written again unchanged, so any mix of old and new sectors keeps them.
  `TestTornSectorsKeepEarlierFramesOfTheBlock` tries all 256 mixes of a block. Only a sector that ends as neither version loses data.
- NVMe excludes that: AWUPF is at least one logical block, and an interrupted write of that size leaves all old or all new data.
  Flash writes the new version elsewhere, so padding would not protect anything there.
- SATA and SCSI promise nothing. PostgreSQL's `XLogWrite` rewrites its partial last page all the same, and Android builds SQLite
  with the same assumption ("powersafe overwrite"). So does any log that appends through the page cache.
- If a device does break it, an unreadable sector stops the node. A readable wrong one looks like a torn tail, but every
  acknowledgement carries the log sequence, so a peer that recorded it reports the disk as outdated. Losing a write takes that on two nodes at once.

Padding each frame would triple the log at the customer's rate (frames of 1 to 2 KB), and so cut to a third the time that a node may be
down without needing state transfers. The rewrite stays, and the requirement is documented. No real power cut was tested.

## Checks

The tests run on Pebble's crashable in-memory file system, which drops or tears unsynced blocks. Removing the
fdatasync fails `TestAcknowledgedFramesSurvivePowerLoss`. Direct I/O is covered only by a test on real files without
power loss, and by the fault suite.
