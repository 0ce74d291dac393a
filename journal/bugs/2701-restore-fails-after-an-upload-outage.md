# 2701: A restore failed after uploads had hung for 17 s

**Found by** an independent model that tested the fix of bug 2632. That fix caused it, and no release has it.

**Symptom.** Uploads of over 64 KiB got no answer for 17 s, and the safety snapshot or the salvage copy failed (3 of 3 runs). No data was lost.

**Cause.** The fix kept the stalled tries, and so removed the restarts between the hedges. The body of each hedge counts as progress, so the doubling delays added up, and no try started between 15 s and 27 s.

**Fix.** A further try starts whenever the newest has been idle for the stall timeout.

**Rejected.** A cap on the hedge delay. A small body shows no progress, so its idle time would exceed the cap at every check and use up all tries at once.

**Test.** driver `TestKeptTriesAreAtMostAStallTimeoutApart`.
