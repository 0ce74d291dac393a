# `snapshot hold @TIME` did not say which time it kept

**Found by** an independent model that read the operator's tools.

**Symptom.** For a time in a gap, the command held a much older cut and printed only its id.

**Cause.** Only the commands that read a repository printed the selected cut time.

**Fix.** `hold` prints it too.

**Test.** snapshot `TestHoldOfATimePrintsTheCutTime`.
