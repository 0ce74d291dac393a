# A copy took over production's backup series

**Found by** an independent model that tested the documented limits. `@now` of production returned the copy's test value, and production had to fork.

**Cause.** Only the second writer forked.

**Fix.** The relocation of bug 30 records when the coordinator started from copied files, or found its original running. The catalog then forks before its first write.

A clone of whole volumes whose original is stopped or unreachable has the same disks and the same messages as the original at new addresses, so it continues the series. Forking at every change of all addresses was rejected: it would end holds and retention of all earlier snapshots each time.

**Cost.** A cluster that migrates by copying files to new addresses starts a new series.

**Test.** membership `TestCopyLeavesTheSeriesToAStoppedOriginal`.
