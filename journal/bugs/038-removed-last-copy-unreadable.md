# A removed node's last copy could not be dumped

**Found by** an independent model that tested operations. After one start, `node dump` failed, and the server advised deleting the directory.

**Cause.** The node saved a topology that lacked itself and had the new generation.

**Fix.** Such a topology is never saved. `node dump` prints the newest stored generation whatever the topology says, and the exit message names it.

**Cost.** None.

**Test.** membership `TestLastCopyOfARemovedNodeIsReadableAfterItsStart`.
