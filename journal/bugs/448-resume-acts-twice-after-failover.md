# A resent `resume-writes` ended a later pause after a failover

**Found by** an independent model that tested the clients and the admin API.

**Symptom.** The coordinator died after it had resumed writes, and before it had stored the response. The resend ended a second pause.

**Cause.** Only a stored response kept a request from running again.

**Fix.** The log of ids is written before a request runs, and now has its route. A resend without a response is refused once a later request to that route is
logged. Until then it only repeats its own effect. That also covers settings, whose change takes several commits.

**Test.** admin `TestResendWithoutAStoredResponseUndoesNoLaterRequest`.
