# `verify --from` gave a false reason for gaps after a change of series

**Found by** an independent model that tested the operator's tools. It printed `no snapshot is recorded` for hours in which `list` showed snapshots.

**Cause.** The check saw one series only.

**Fix.** Such a gap now names the series that has the snapshots. Counting them was the first attempt, and was dropped: a drill from copied disks also
writes a later series, and would hide the gaps of production.

**Tests.** repository `TestGapOfAPeriodNamesTheSeriesThatHasItsSnapshots`.
