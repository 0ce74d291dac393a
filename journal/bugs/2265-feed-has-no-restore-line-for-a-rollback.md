# 2265: `feed` undid listed payments without a `restore` line after a rollback of the disks

**Found by** an independent model that read the feed's code. A test on real processes had the same history, and expected no such line.

**Cause.** The line followed only from a change of generation or of cluster. A rollback keeps both, and changes the series.

**Fix.** On entering a series, the feed writes the line unless the start of that series shows the same writer, or one that knew of the position.

**Cost.** A series that release 0.3.0 began has no such record, so it always gets the line.

**Tests.** `TestFeedReportsARollbackThatUndoesAListedCut`, `TestFeedFollowsARollbackAndAsksAfterALostSite`.

The fix missed the rollbacks that keep the scope or the series: see [bug 2471](2471-feed-misses-short-and-partial-rollbacks.md).
