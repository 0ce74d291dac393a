# 2481: A former repository accepted later times if the coordinator's clock was ahead

**Found by** an independent model that tested the fixes of the feed, revert and the selection of cuts.

**Symptom.** With that clock an hour ahead, `@TIME` after a move gave the old data with status 0: for 70 s with recovery points, and for the whole hour without.

**Cause.** The fix of bug 2420 dated each claim by the local clock, and a time before the last claim counts as one before the move. No clock test could see it, because it bypassed `fault.Now`.

**Fix.** A claim has the time of the system group. If that is in doubt it is the earlier bound, which can only cause a refusal.

**Test.** `TestTimeIsRefusedAfterAMoveByACoordinatorWhoseClockIsAhead`.
