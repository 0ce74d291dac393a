# 2703: A healthy node exited as diverged after its leader had crashed in a log truncation

**Found by** an independent model that tested the fix of bug 2661. That fix caused it, and no release has it.

**Symptom.** Before `upgrade finalize`, a replica was killed between the removals of two log segments, and later led. A node whose replica had moved away in its absence then exited as diverged,
dumped the replica, or kept its keys after a removal (4 of 4 runs). No disk was rolled back.

**Cause.** The recovery of such a log starts its term ends with the term 0, which stands for an unknown term. The comparison took it for a known one, so a forgotten term looked skipped.

**Fix.** The comparison ignores an end with the term 0.

**Test.** multiraft `TestTermEndWithoutATermIsNoEvidenceOfDivergence`.
