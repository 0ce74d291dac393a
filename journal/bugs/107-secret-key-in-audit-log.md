# Bug 107: the audit log records a secret key

**Found by** an independent model that tested access control and the admin API.

**Symptom.** A secret key that was sent as a recipient got 400, and was in the log.

**Cause.** Requests are logged before they are validated, and only URLs were redacted.

**Fix.** The forms of age and Ed25519 secret keys are redacted in every field and error.

**Test.** admin `TestAuditLogHasRefusalsWholeRequestsAndUnknownOutcomesButNoKey`.
