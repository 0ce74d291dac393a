# 2026: `revert` ignored writes of the expiry time, and took an expired key for a conflict

**Found by.** independent models that tested `revert` and followed the runbook.

**Cause.** A key counted as unwritten if it had the value of `--to`, and no guard could test an expiry time.

**Fix.** The live expiry time must match too, and an absent key matches a value that has expired. From cluster version 5 the guard `IFEXPIRESAT` makes the write conditional on the exact time. `WATCH` was the other option, but it needs a round trip for each slot, and a lost watch refuses the same user's `MULTI`s.

**Cost.** One more read for each key. Before `upgrade finalize`, a write of only the expiry time between the read and the write is still lost.

**Tests.** `TestRevertKeepsAWriteOfOnlyTheExpiryTime`, `TestRevertBringsBackKeysThatExpiredAfterTheBadCut`.
