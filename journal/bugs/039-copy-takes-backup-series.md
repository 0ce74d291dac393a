# A copy took over production's backup series

**Found by** an independent model that tested the documented limits. `@now` of production returned the copy's test value, and production had to fork.

**Cause.** Only the second writer forked.

**Fix.** The relocation of bug 30 records when the coordinator started from copied files, or found its original running. The catalog then forks before its first write.

A clone of whole volumes whose original is stopped has the same disks and messages as the original after a reboot at new addresses. At first it continued the series. Now both start a new one, and only a cluster that provably runs on its former directories does not. Both keep the records and the fence, which absent nodes of an original need (bugs 232 and 233).

At the original's addresses, a cluster starts a new series if the files of every voter that answers were copied to a new directory, which its birth time shows. The change time alone was rejected,
because a `chown` at each mount would then start a new series at each restart of a cluster.

What remains: a volume clone at the original's addresses, with its `--join` lists, has the same disks, flags and messages as the original after a reboot, which must continue the series.
Copies of disks of release 0.2.0 have no recorded birth time.

**Cost.** A cluster whose nodes all get new addresses with a copy, a reboot or reattached volumes starts a new series. So does one whose voters all restart from copied files. Its next backup is a full one, and retention no longer deletes the former series.

**Test.** membership `TestCopyLeavesTheSeriesToAStoppedOriginal`, `TestVolumeCloneLeavesTheSeriesToAStoppedOriginal`, `TestMovedOriginalKeepsItsSeries`, `TestOnlyCopiedFilesOfAllVotersStartANewSeriesAtTheSameAddresses`, `TestKnownIssueVolumeCloneAtTheSameAddressesTakesTheSeries`.
