# `restore @TIME` in a gap silently restored older data

**Found by** an independent model that tested the documented limits. After the repository had refused writes for 75 s, the restore exited with 0 and
lacked those 75 s.

**Cause.** A restore used the same selection as a reader, and only printed the cut time.

**Fix.** A restore refuses a time in a gap, during an earlier restore, or more than 70 s after the last point of a series, and names the cuts on both
sides. Ids, `latest` and `@now` work as before, and so does a time before the first point.

Beyond 256 runs the oldest gap was forgotten, however long. Now the shortest is, and its run is marked, so that `window`, `changes` and `restore`
still know.

**Cost.** A script that passes a future time to mean the newest cut must use `@now`. The repository cannot tell the first 70 s of a lag from an idle
cluster.

**Tests.** repository `TestRestoreRefusesATimeInAGap`, `TestLongGapStaysListedAmongManyShortOnes`.
