# Checks after a restore

A restore that takes seconds reads neither its checkpoint nor the bases of its cut, and its safety snapshot builds on objects that nothing may have read for a day.
Bugs 2013 to 2019 and 2021 followed from that.

| Problem | Options | Choice |
|---|---|---|
| Later cuts build on the unread source | Read it before the switch, which takes minutes at 30 TB. Scrub it afterwards, which lists unreadable cuts meanwhile. Upload all data again. | Read it from the start of staging, and start no attempt before the verdict |
| The safety snapshot builds on unread objects | Read them before the switch. Keep the old Raft groups running. Keep their files. | Read them during staging, and keep the files until the snapshot itself has been read |
| Unread checkpoint files | Read them while staging. Scrub each new checkpoint, which reads every compaction's output. Scrub the clone. | With under three replicas, read them while staging. Otherwise scrub the clone once it is live. |

A restore from checkpoints waits for the first two reads until 3 s after its staging began. A small cluster thus refuses a damaged cut, and gets an intact safety snapshot, before anything changes.
The cuts of one restore share a set of verified pieces, so a common base is read once.

The safety snapshot of an undo may build on a parent that is still unread, because its own data is kept too. Otherwise an undo would wait for the whole read.

The old groups do not stay, because every part of a node assumes that they end soon after the switch. Before a node erases them, it flushes them and links their files.
A follower may not have applied the fence by then, so the copy takes a replica that has. It is a salvage copy, and so PARTIAL, because the catalog has the chains of only one generation.

Damage in the checkpoints of two of a shard's three replicas still halts that shard until `shard recover` or a second restore.

## Cost

Consecutive restores in place of one snapshot, with the default safety snapshot: 16 shards, incompressible values of 8 KB, no load, four cores of a shared machine.
Each cell has 0.3.0 and then this change, as the range of three restores, or of two in the last row. The directory's files were probably in the page cache.

| Case | Restore, s | Clients refused, s | Switch to the first recovery point, s |
|---|---|---|---|
| 1 GB, 3 nodes, checkpoints, directory | 1.3 to 2.0; 2.1 to 2.3 | 0.24 to 0.25; the same | 1.1 to 1.2; the same |
| 0.3 GB, 3 nodes, no checkpoints, directory | 2.5 to 2.8; 2.7 to 3.1 | 0.24; 0.24 to 0.25 | 1.1; 1.1 to 1.2 |
| 1 GB, 1 node, checkpoints, directory | 1.3; 3.2 | 0.23; 0.24 | 1.0 to 1.1; the same |
| 1 GB, 3 nodes, checkpoints, mock S3 with 50 ms for each read | 4.1; 6.9 to 7.0 | 1.30 to 1.36; 1.31 to 1.42 | 1.6; the same |
| 0.5 GB, 3 nodes, checkpoints, mock S3 with 0.5 s for each read of a pack | 2.9; 4.9 | 0.76 to 0.77; 0.77 to 0.83 | 0.6; 11.3 |

The last row stands for a large cluster: the restore stops waiting, and the first point follows the read. The nodes kept the replaced data for 11.7 s there.
That delay is one copy of the stored data, divided by what all nodes read together. At 75 GB and 110 MB/s a node it would be 11 minutes, which is calculated and not measured.
The loss of the site in that time costs the writes since the restore.
