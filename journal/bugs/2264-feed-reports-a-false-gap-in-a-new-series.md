# 2264: `feed` reported a gap that did not exist after a change of repository

**Found by** an independent model that tested the tools. If recovery points were turned off before the first one in the new repository, the feed stopped between two consecutive snapshots.

**Cause.** Where statements have expired, consecutive attempt numbers prove that no cut is missing. They counted only within one series, because a rollback reuses numbers.

**Fix.** They also count if the start of the new series names the position as the last cut that its writer knew of.

**Second fix.** The feed still stopped if a failed attempt had taken a number in between, which looked like an expired recovery point. Each statement now repeats the number of the one that
decided the first cut of its series. A field in the history was rejected, because release 0.3.0 rebuilds a history record from its statement, and would compute another hash.

**Cost.** About 25 bytes in each statement. Release 0.3.0 ignores and drops the field, and a series in which it has written keeps the former rules.

**Tests.** `TestFeedEntersASeriesWhoseFirstStatementsHaveExpired`, `TestFeedTellsAFailedAttemptInANewSeriesFromAnExpiredPoint`.
