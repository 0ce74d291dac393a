# Bug 225: a statement is not newest first within a millisecond

**Found by** an independent model that tested clients.

**Symptom.** Such entries were ordered by payment id.

**Cause.** Keys had only milliseconds.

**Fix.** A key also has the rest of the time, if there is any.

**Test.** payments `TestEntriesOfOneMillisecondAreInTimeOrder`.
