# A copy took over production's backup series

**Found by** an independent model that tested the documented limits. `@now` of production returned the copy's test value, and production had to fork.

**Cause.** Only the second writer forked.

**Fix.** The relocation of bug 30 records when the coordinator started from copied files, or found its original running. The catalog then forks before its first write.

A clone of whole volumes whose original is stopped has the same disks and messages as the original after a reboot at new addresses. At first it continued the series. Now both start a new one, and only a cluster that provably runs on its former directories does not. Both keep the records and the fence, which absent nodes of an original need (bugs 232 and 233).

A copy at the original's addresses, with its `--join` lists, is a restart or a restore of the original by all evidence. It continues the series.

**Cost.** A cluster whose nodes all get new addresses with a copy, a reboot or reattached volumes starts a new series. Its next backup is a full one, and retention no longer deletes the former series.

**Test.** membership `TestCopyLeavesTheSeriesToAStoppedOriginal`, `TestVolumeCloneLeavesTheSeriesToAStoppedOriginal`, `TestMovedOriginalKeepsItsSeries`, `TestKnownIssueCopyAtTheSameAddressesTakesTheSeries`.
