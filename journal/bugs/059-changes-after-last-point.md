# `snapshot changes` silently omitted the end of a period

**Found by** an independent model that tested backups. A change in the 75 s after the newest point was absent, with an empty stderr.

**Cause.** The start of the period was compared with the window, and its end was not.

**Fix.** It warns whenever the period ends after the last point of the series, which also covers a change of series.

**Tests.** `TestChangesWarnsOfThePartOfAPeriodAfterTheLastPoint` in `cmd/stillpoint`.
