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
