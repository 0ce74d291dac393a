# The former repository got no fence

**Found by** an independent model that tested the membership fixes. The coordinator was killed right after a change of repository. A cut-off majority then acknowledged writes after a restore.

**Cause.** Only the coordinator's memory had the former location.

**Fix.** The topology lists up to four former repositories until each has a fence. A restore or recovery tries them first.

**Cost.** One more topology version for each change. It needs cluster version 3.

**Test.** membership `TestLaterCoordinatorFencesTheFormerRepository`.
