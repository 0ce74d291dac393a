# 2466: A move from a hung repository wrote a full copy in plaintext

**Found by** an independent model that tested the fixes of changes of repository.

**Symptom.** `snapshot settings --repository NEW --recipient KEY` exited with 0, and the first cut in NEW was in plaintext, or for the replaced key (5 of 5 runs). The command took 10.3 s. No release has this fault.

**Cause.** The fix of bug 2502 waited up to 5 s for the former repository between the move and the other settings of the same request.

**Fix.** That wait follows both changes, and runs beside the wait for the notice.

**Test.** snapshot `TestMoveAppliesItsOtherSettingsBeforeItWaitsForTheFormerRepository`.
