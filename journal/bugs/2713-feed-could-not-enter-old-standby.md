# 2713: The feed could not enter a standby that was older than its recovery window

**Found by** an independent model that tested the feed.

**Symptom.** After a lost site, `feed --source-cluster` exited with 1, "the position has expired", if the standby had had a drill or a write before its recovery window.

**Cause.** The feed read the standby's series from its start, and failed at expired cuts that precede the restore, which it omits anyway.

**Fix.** `SeriesReader` continues at the oldest remaining statement if the newest cut up to there is of a generation before the restore's. Otherwise a cut after the restore may have expired, and it fails as before.

**Cost.** None.

**Test.** feed `TestFeedEntersAStandbyWhoseEarlierCutsHaveExpired`.
