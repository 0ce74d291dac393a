# 2310: Timeouts on "no progress" fired while bytes were flowing

**Found by** an independent model that tested restores, behind a proxy that limits the rate to S3. The fixes of [2230](2230-salvage-copy-was-not-read.md) and [2233](2233-cuts-built-on-packs-that-were-never-read.md) had caused it.

**Symptom.** Below 560 KB/s for each node no snapshot completed, and no salvage copy was read back. After a switch, each such timeout wrote another whole copy. A safety snapshot that uploaded steadily failed its restore after 30 s.
Three seconds of `NoSuchKey` failed a snapshot request.

**Cause.** Reads reported progress once for each 8 MiB. The coordinator saw only the bytes that an export had buffered, and a merge that a safety snapshot waited for was read back behind the fence.

**Fix.** The driver reports the bytes that move in either direction (`WithTransferProgress`), and every such timer takes them as progress. The probe after a failed read is exempt.

- A node fails its own export or merge after 15 s without progress, also if a system call is blocked. So the coordinator counts a running upload as progress 15 s ago, and needs no new peer field.
- No upload of fenced shards that a cut waits for is read back, because the restore has that cut read in full.
- After a switch, a salvage copy is written again only if it is damaged or gone.
- A read-back repeats `NoSuchKey` for 5 s.

**Limits.** An upload that repeats a failed one counts only once it has got further, so that retries cannot extend the fence. A new coordinator writes one more salvage copy.

**Cost.** On a slow link, clients are refused for as long as the safety snapshot takes, as they were before the timeout existed.

**Tests.** `TestReadReportsProgressBeforeItEnds`, `TestReadsOfTheRepositoryRestartEachProgressTimeout`, `TestReadBackOutlastsAShortAbsenceOfThePack`,
`TestCopyOfAKeptGenerationIsWrittenAgainOnlyAfterAVerdict` and `TestOnlyTheFirstMergeOfAShardCountsAsARunningUpload`.
On real processes: `TestSnapshotCompletesOverASlowDownlink` and `TestSafetySnapshotCompletesOverASlowUplink`.
