# Bug 2038: an applied EXEC was reported as not applied, or ran after its resend

**Found by** an independent model that tested clients, and a search of the model in `models/watch`.

**Symptom.** A second resend of an applied debit got `TRYAGAIN`. An original that arrived after its resend applied the debit again.

**Cause.** A resend ran on an intact watch and stored nothing. Its own write then looked like a conflict, or left the watch intact for the original.

**Fix.** No resend runs beside an open watch, and its refusal fences the digest, so that the original gets null ([rules 1 and 3](../exec-without-its-watch.md)). It needs cluster version 5.

**Cost.** A resend on unchanged keys no longer succeeds. The client starts again from `WATCH`.

**Test.** kv `TestExecRunsAtMostOnce`.
