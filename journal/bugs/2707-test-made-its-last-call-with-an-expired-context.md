# 2707: A test made its last call with an expired context

**Found by** a run of all tests on a machine whose syncs took 400 ms.

**Symptom.** `TestCancelledRestoreUnfencesAcrossARestart` reported that no admin address answered its last cancellation. The logs show both restores ending as expected, and no such request.

**Cause.** That call used a context of 90 s from the start of the test. The restart and both restores, which have their own timeouts, had used it up.

**Fix.** The call has its own context. The assertions are unchanged.
