# Each read of a damaged large block takes seconds (open)

**Found by** an independent model that tested the fixes of bugs 88 and 228. The larger blocks of the latter cause it for long keys.

**Symptom.** With keys of 9 KB and 20 damaged files, a node answered `LOADING` for 9 to over 23 s, against 1 s before. No data was lost.

**Cause.** After a checksum mismatch, Pebble searches for a flipped bit, and computes the whole block's checksum for each candidate.

**Not attempted.** The engine could remember a damaged block, and fail its later reads at once. Bug 228 needed no disk fault, so its fix stays.

**Test.** `TestKnownIssueReadOfADamagedLargeBlockIsSlow`.
