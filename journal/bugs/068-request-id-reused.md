# Bug 68: another request with a used id does nothing

**Found by** an independent model that tested access control and the admin API.

**Symptom.** A restore after its dry run, a second hold and an undrain answered success without effect.

**Cause.** Three handlers each compared only the id.

**Fix.** The coordinator stores a digest of the route and request for each of the last 1,024 ids, before any handler runs, and answers 409 on a
mismatch. A refused request frees its id.

**Attempts, cost and limits.** Each identified request costs one more commit of the system group. A coordinator of 0.2.0 ignores the new document.

The finder's script stops when it drains the coordinator. That ends the term, so the request gets the documented 503 and needs a resend.

**Tests.** security `TestAdminRequestDoesWhatItSaysOnceOrIsRefused`, `TestRestoreAndUndrainRefuseTheIDOfAnotherRequest`.
