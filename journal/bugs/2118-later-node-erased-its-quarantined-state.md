# A later node erased its quarantined state

**Found by** an independent model that tested copies and rollbacks.

**Symptom.** A node that was frozen during a rollback sometimes erased the given-up writes 0.1 s after it had rejoined.

**Cause.** The accepted cluster had given its id to another node, so it saved that topology before its quarantine. A state whose topology lacked its token counted as rebuilt.

**Fix.** A node saves no topology that has another token under its id, and a state that already has one is kept.

**Tests.** reconcile `TestQuarantinedStateWithTheTopologyOfAnotherHistoryIsKept`.
