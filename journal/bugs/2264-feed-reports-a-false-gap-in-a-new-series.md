# 2264: `feed` reported a gap that did not exist after a change of repository

**Found by** an independent model that tested the tools. If recovery points were turned off before the first one in the new repository, the feed stopped between two consecutive snapshots.

**Cause.** Where statements have expired, consecutive attempt numbers prove that no cut is missing. They counted only within one series, because a rollback reuses numbers.

**Fix.** They also count if the start of the new series names the position as the last cut that its writer knew of.

**Limit.** If an attempt that left no usable cut has taken a number in between, the repository cannot tell it from an expired recovery point, and the feed still stops.
`TestKnownIssueFeedReportsAGapForAFailedAttemptInANewSeries` shows it.

**Test.** `TestFeedEntersASeriesWhoseFirstStatementsHaveExpired`.
