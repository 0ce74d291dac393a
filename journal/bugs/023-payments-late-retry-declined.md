# Bug 23: a late retry of an applied payment is declined

**Found by** an independent model that tested clients.

**Symptom.** After the id retention, identical requests got 402. So did a reused payment id.

**Cause.** Every false guard was a decline, also the one on the state.

**Fix.** After a false guard or an id conflict, the service reads the key that only this request writes, and answers 200, 409 or 402. It also has the
attempt timeout and slot loader of the client page.

**Test.** payments `TestLateRetrySucceedsAndReusedIDConflicts`.
