# A deposit could reuse the id of a declined authorization

**Found by** an independent model that tested clients.

**Symptom.** The payments example answered such a deposit with 200, not 409. A retry of the authorization then got 409, not 402. No money was lost.

**Cause.** A decline stores no state of the payment, and the two steps had different transaction ids.

**Fix.** A deposit has the transaction id of an authorization, so it gets `IDCONFLICT` while the cluster retains that id. A retry of a deposit that was applied under the former id is recognized by its statement entry.

**Test.** payments `TestPaymentIDOfAFirstStepCannotBeReused` checks each pair of first steps, and a capture after each.
