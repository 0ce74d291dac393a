# 2530: Intact kept tables were erased after a dump that lacked their keys

**Found by** an independent model that tested the fixes of kept data.

**Symptom.** The safety snapshot was damaged, and one bit was flipped in a kept table of 20 keys. The dump had none of the 3,020 keys, the log said "saved the readable keys", and
the intact table with the other 3,000 was erased. With two bad blocks in one slot, 911 keys survived.

**Cause.** The fix of bug 2490 assumed that a wrong checksum costs only the keys of its block, and released the files after such a dump. The dump scans the merged tables, forward and
backward in each slot. A block of a sparse table spans all slots, so each seek fails, and the blocks between two bad ones are never read.

**Fix.** A dump that has met any damage does not permit the release. The node writes what it could read, logs that the file can lack intact keys, and refuses. The kept files stay until
`snapshot delete` of the safety snapshot gives them up. Bug 2531 made the dump itself complete.

**Cost.** One bad block in a kept replica that has to be dumped keeps the replaced data on all nodes, and `node remove` waits, until the operator acts. A node remembers a wrong checksum until
it restarts, so the retries do not read the replica again.

**Tests.** `TestReadableKeysOfADamagedKeptReplicaAreSavedBeforeItsRelease`, which expected the release after a wrong checksum before.
