# Moved seeds with an obsolete `--join` address do not rejoin

**Found by** an independent model that tested the fix of bug 296. 2 of 10 shards were unavailable after 45 s.

**Cause.** That fix waited for every new `--join` address to answer.

**Open.** The fix of bug 296 is undone (bug 321), so moved seeds need an unmoved node in `--join`, with or without an obsolete address.

**Test.** membership `TestKnownIssueMovedSeedNeedsAnUnmovedNodeInJoin`.
