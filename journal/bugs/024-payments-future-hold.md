# Bug 24: a hold with a future time is never released

**Found by** an independent model that tested clients.

**Symptom.** The capture was declined, and the money stayed held.

**Cause.** The validity ran on the cluster's clock, and the release queue on the caller's.

**Fix.** A hold enters its queue at the front. Its first check moves it to the expiry that the cluster reports.

**Attempts, cost and limits.** Refusing distant times would also refuse late retries. Each hold now costs up to two more transactions.

**Test.** payments `TestHoldIsReleasedWhateverItsTimeAndBehindAnUndecodableOne`.
