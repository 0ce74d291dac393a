# `snapshot scrub` exited with 0 when a 0.2.0 coordinator found damage

**Found by** an independent model that read and tested the earlier fixes. The snapshot became FAILED, and the command printed only its totals.

**Cause.** The fix of bug 123 took the exit status from two new fields, which 0.2.0 never sends.

**Fix.** `snapshot.Scrub` fills them from the old fields if they are empty.

**Test.** snapshot `TestScrubReportsTheDamageThatAnOlderCoordinatorFinds`.
