# `@MIDNIGHT` selected the previous snapshot

**Symptom.** Outside the recovery window, commands read and restored data that was a whole interval old.

**Cause.** A scheduled snapshot is cut just after its time.

**Fix.** `scheduled@TIME`, and a refusal if the next cut is nearer ([design](../scheduled-time.md)).

**Test.** `TestTimeOutsideRecoveryPointsIsRefusedIfTheNextCutIsNearer`, `TestScheduledTimeSelectsExactlyItsSnapshot`.
