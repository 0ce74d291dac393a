# Moved seeds with an obsolete `--join` address do not rejoin

**Found by** an independent model that tested the fix of bug 296. 2 of 10 shards were unavailable after 45 s.

**Cause.** That fix waited for every new `--join` address to answer.

**Fix.** The second fix of bug 296 needs one running seed, which may be the node itself. The limit of that fix applies.

**Test.** membership `TestMovedSeedsRejoinTheRunningNodes`.
