# Bug 108: the audit log has wrong outcomes and omissions

**Found by** an independent model that tested access control and the admin API.

**Symptom.** An interrupted removal was `failed`, a failed restore `succeeded`, long requests were cut, and some refusals were missing.

**Cause.** The log had the HTTP call's result, not the operation's.

**Fix.** It has the events `running` and `unknown`, continues a long request in further lines, and records every refused POST. The coordinator logs
the end of a restore.

**Test.** admin `TestAuditLogHasRefusalsWholeRequestsAndUnknownOutcomesButNoKey`.
