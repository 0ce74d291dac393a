# A fenced majority completed snapshots

**Found by** an independent model that tested the membership fixes. After `shard recover`, the excluded side published snapshots that lacked acknowledged writes.

**Cause.** Only the grant of a lease checked the fence.

**Fix.** The coordinator checks it before it stages a statement or deletes objects. A fenced one refuses snapshot commands as unavailable, so the client tries the next admin address.

**Cost.** At most one more check a second. With a silent voter and a hung repository, it delays a statement by up to 1.5 s.

**Test.** membership `TestFencedMajorityCompletesNoBackup`.
