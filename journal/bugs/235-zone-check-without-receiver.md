# The zone check was skipped while no receiver was up

**Found by** an independent model that tested the membership fixes. A removal ended with 6 of 6 majorities in one zone.

**Cause.** The fix of bug 113 ignored absent nodes as harmful receivers too.

**Fix.** Any member counts as a harmful receiver, and only a working one as a safe receiver.

**Cost.** None.

**Test.** membership `TestZoneCheckCountsAReceiverThatMayReturn`.
