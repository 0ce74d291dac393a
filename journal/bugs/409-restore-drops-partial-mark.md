# A restore dropped the mark of partial transactions

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** The restore of a cut with `may_have_partial_transactions` printed no warning, and later snapshots had the half transfer without the mark.

**Cause.** The mark belongs to a generation, and a restore starts a new one.

**Fix.** The switch of generation sets the mark if the cut has it, and the command warns.

**Test.** `TestCutsAreMarkedUntilTheRepairOfAPartialTransactionIsConfirmed`.
