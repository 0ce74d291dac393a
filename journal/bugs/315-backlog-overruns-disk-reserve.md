# The restart of a peer filled the disk of a nearly full node

**Found by** an independent model that tested disk faults. 0.2.0 fails too.

**Symptom.** A nearly full node lagged by 40 MB, and a peer stopped for 4 s. Its free space fell from 26 MiB to at most 2 MiB, and deleting all keys freed none within 45 s.

**Cause.** Without a writable quorum, `withholdsEntries` is false, so the full follower got its whole backlog. That also happens when the peers become nearly full.
Its flushes then failed, as in bug 314.

**Fix.** A nearly full follower accepts missed entries up to a sixteenth of its available space. Beyond that it requests a state, which omits what was deleted or overwritten.
Uncommitted entries are always accepted, because no deletion can commit before them.

That fix caused bug 484.

**Rejected.** Always withholding entries would stop deletions from committing when a majority is full.

**Cost.** If the backlog exceeds about three quarters of the free space, the shard has no majority while another replica is down.

**Test.** `TestFullFollowerTakesOnlyTheBacklogThatFitsWhenAPeerStops`.
