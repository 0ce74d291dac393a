# 2601: A dump after a restart overwrote one with more keys

**Found by** an independent model that tested the fixes of kept data.

**Symptom.** A complete dump of 3,020 keys was replaced by an empty one, after a restart with `EIO` on the kept table (2 of 2 runs).

**Cause.** A node remembers its dumps only in memory, and each dump truncated the file of its replica. A halted replica had the same fault, after a crash between its dump and its erasure.

**Fix.** A dump is written to a temporary file, synced and renamed. It takes the name of an earlier dump only if their contents are equal, and otherwise the next free number.

**Cost.** A repeated dump needs space beside the earlier one, and stays there if it differs.

**Tests.** `TestDumpAfterARestartLeavesTheEarlierDump`, `TestDumpReplacesOnlyAnEqualOne`.
