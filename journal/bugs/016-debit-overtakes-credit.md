# Bug 16: a debit overtakes its credit behind a refused command

**Found by** an independent model that tested transactions.

**Symptom.** In an overload, or after a short pause of writes, a pipelined debit was declined for good although its credit got `OK`.

**Cause.** A `TXN` follows earlier ones only through the last guarded one. If that was deferred and then refused, it never started, and the chain was
dropped.

**Fix.** A call that is refused in place of its submission resolves its predecessors, and its successors inherit them.

**Attempts, cost and limits.** Inherited predecessors are deduplicated, because their number would otherwise double with each refused pair.

**Test.** frontend `TestRefusedDeferredTransactionPassesOnItsPredecessors`.
