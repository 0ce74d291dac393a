# Each read of a damaged large block took seconds

**Found by** an independent model that tested the fixes of bugs 88 and 228. The larger blocks of the latter caused it for long keys.

**Symptom.** With keys of 9 KB and 20 damaged files, a node answered `LOADING` for 9 to over 23 s, against 1 s before. No data was lost.
A block with one large value had the same fault in every release: 5 s for 300 KB.

**Cause.** After a checksum mismatch, Pebble searches for a flipped bit, and computes the whole block's checksum for each candidate. It has no option against that.

**Fix.** The engine's file system checks the checksum of each block of 16 KiB or more before Pebble receives it, and fails the read.
With 21 files of 9 KB keys and a flipped bit in every 100 KB, a node served after 0.5 s instead of 43 s (one run each, three shared cores).

**Rejected.** Remembering a damaged block would still leave one search for each block and start.

**Cost.** Such a block's checksum is computed twice for each read from the file. The error no longer names the flipped bit.

**Test.** storage `TestDamagedLargeBlockFailsBeforePebbleSearchesIt`.
