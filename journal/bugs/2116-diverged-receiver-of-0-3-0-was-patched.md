# A diverged replica of release 0.3.0 was still patched by index

**Found by** an independent model that tested copies and rollbacks.

**Symptom.** Bug 2002 during a rolling upgrade: a third of the keys returned given-up values.

**Cause.** Only the receiver compared the histories, and the sender served the changes after any index.

**Fix.** The request states that the receiver has made that check. Without it the sender offers the complete state.

**Tests.** transfer `TestReceiverThatHasNotCheckedItsHistoryGetsTheCompleteState`.

**Cost.** During an upgrade, a node of an earlier release that is behind the log receives complete states. That replaces the writes that only a diverged replica had.

**Limits and alternatives.** The acknowledgements of such a node have no term, so the leader cannot check them.
