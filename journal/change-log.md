# A change log with values

## Problem

Version 0.1 logged only the keys that changed. An increment then needed a point read for each: 2 MB/s a node on dense data, or 22
minutes for an hour of the target load. A replica that returned after its log was truncated had to copy every shard.

## Options

| Option | Extra writes | Why not |
|---|---|---|
| Store the values in Pebble's change section | Each flushed byte again, and then its compactions and tombstones | Not built. It at least doubles the engine's writes. |
| A change file in a format of our own | Each flushed byte once | Not built. It needs a second format with its own checksums. |
| Replay the Raft log | None | Commands are not values, and the log holds minutes. |
| **Hard-link the sstables of a flush** | The age list below | Chosen |

An sstable does not say at which index a key changed. Without that, the first upload after each flush would repeat everything since
the previous flush, which doubles the uploads. So a flush adds an *age list*, one uvarint per record. Its parts have fixed keys, so in
Pebble the next flush overwrites them and nothing needs deleting, while the link keeps them.

The plan was to find a memtable's recent changes as a suffix of its arena, by keeping the previous cut's view open. I walk the arena
and filter by index instead, and sort only the matches. That needs no state between cuts, so it works on a follower that has just taken over.

Trimming deletes files without writing a descriptor, so that idle groups need no flush. At the start, a missing file simply moves the
start of the log. The same rule turns a damaged file into a gap instead of corruption.

## Cost

Three nodes on an idle 32-core machine, alternating runs of d794849 and 8952cfa. The second commit also gives each group its own files,
calls the expiry function for each write, and syncs the manifest's length, and I did not separate these.

| | Before | After |
|---|---|---|
| `peers/pipelined/stillpoint`, writes/s | 1,889,000 (a contended host); 2,275,000; 2,245,000 | 2,247,000; 2,231,000; 2,237,000 |
| The same, per CPU-second | 120,000; 129,800; 129,100 | 125,700; 125,700; 126,000 |
| `workloads/insert`, writes/s | 860,000 (the same host); 1,047,000; 1,059,000 | 1,015,000; 984,000; 1,000,000 |
| The same, p99 in ms | 93; 69; 72 | 82; 85; 86 |

So the peak of overwrites is unchanged, and that of inserts is about 5% lower.

## The expiry index

A blind `SET` cannot remove the entry of the value that it replaces. Entries are therefore checked when they are due, and the stale ones
are deleted with one range tombstone at the next flush. Followers run the same check, since nothing else would clean their indexes.

That leaves keys whose distant expiry is refreshed all the time: each flush adds an entry that stays for the whole time to live. The index
is rebuilt when it reaches half of its group, and three times its size after the last build.

A scan after each load would have read a rebuilt node twice, so loaders sort their entries externally instead.
