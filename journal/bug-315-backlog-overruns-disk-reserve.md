# The restart of a peer fills the disk of a nearly full node (open)

**Found by** an independent model that tested disk faults. 0.2.0 fails too.

**Symptom.** A nearly full node lagged by 40 MB, and a peer stopped for 4 s. Its free space fell from 26 MiB to at most 2 MiB, and deleting all keys freed none within 45 s.

**Cause.** Without a writable quorum, `withholdsEntries` is false, so the full follower gets its whole backlog. Its flushes then fail, as in bug 314.

**Rejected fix.** Always withholding entries would stop deletions from committing when a majority is full. The follower needs a byte limit that depends
on its free space, which was not attempted.

**Test.** `TestKnownIssueFullFollowerGetsItsWholeBacklogWhenAPeerStops` shows that the backlog is sent.
