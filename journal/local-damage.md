# Damaged and full disks

## One bad block cost a node

Any checksum failure quarantined the whole node. With one flipped bit on each of two nodes, the first node's rebuild read the second's
bad block, and 9 of 12 shards were lost.

Pebble reports damage by file. Attributing a block to a group within a shared file fails for index blocks, and an excise beside the bad
block may have to read it. So each group now has its own files, from flushes and from compactions, and a damaged file marks the groups
in its bounds. Above 256 groups, files are shared, because each costs a sync.

A range tombstone does not remove a damaged file, since the compaction has to read it. An excise does, but it also silently empties open
snapshots. The engine excises only after the group was replaced or dropped, so a last copy is never destroyed, and makes older snapshots
fail first.

A wrong first version failed the engine if no handler was registered yet. A compaction meets a known bad block right after a restart,
which is exactly that moment.

The descriptor names its group, so an unreadable descriptor left a keyspace without an owner. Empty label files now repeat the name.

The scrub stores no position. Each file has an offset in the week that follows from its number.

## One flipped bit in the manifest deleted the data

Pebble takes the first invalid record for a torn write, and deletes the sstables of all later ones.

| Option | Result |
|---|---|
| Refuse any invalid record | A power loss during a write would quarantine a healthy node, or all of them. |
| Refuse it if a valid record follows | Misses the last record, and a truncation |
| **Store the synced length in a second file** | Exact, for one more small sync per edit |

The test flips a bit in every byte of a manifest, and truncates it at every byte. A directory of 0.1 has no length file, so its first start
uses the first option.

## One failed compaction blocked writes for ever

Pebble avoids the keys of a failed compaction for a while, and only an ingestion makes it look again. The flusher waited for that compaction
before it would ingest. It now waits only while a compaction is running.

## A full disk stayed full

After every key was deleted, the tombstones stayed in memtables or in level 0, because only writes cause flushes and compactions. A nearly
full node now flushes, and compacts one group at a time, the one with the least live data first. Three 1 GiB disks were filled and emptied.
With 1,000-byte values the first write of the refill succeeded, and with 200 KB values writes were refused for 1.8 s more.

That was not enough for shards larger than the reserve of 2 GiB. After a third of a 2,387 MiB shard was deleted, its compaction needed 1,590 MiB
more, because the one file of tombstones overlapped the whole shard. Compacting a key range at a time changed nothing, and neither did putting a
file above it: Pebble had already picked the wide file by itself. Flushes now end their files at every 512 MiB of the bottom level.
That gave five compactions, but three ran at once, so a node that is short of space also runs only one.
