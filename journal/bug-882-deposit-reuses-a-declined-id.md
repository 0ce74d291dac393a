# A deposit can reuse the id of a declined authorization

**Found by** an independent model that tested clients.

**Symptom.** The payments example answers such a deposit with 200, not 409. A retry of the authorization then gets 409, not 402. No money is lost.

**Cause.** A decline stores no state of the payment, and the two steps have different transaction ids.

**Open.** No fix has been tried. One id for both steps would give `IDCONFLICT` while the cluster retains it.

**Test.** payments `TestKnownIssueDepositReusesTheIDOfADeclinedAuthorization`.
