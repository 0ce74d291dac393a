# A TXN that got "not applied" recorded a final decline

**Found by** an independent model that checked recorded histories, in 6 of 6 rounds with a stalled home and a false guard.

**Cause.** After 1.5 s, a change of leader or a shutdown, the coordinator answered `TRYAGAIN` or `MOVED`, although the entry that records the failure
was proposed.

**Fix.** Every refusal of such a request becomes `UNKNOWN`, in the one function that answers.

**Cost.** None.

**Test.** txn `TestFailureThatMayStillBeRecordedIsUnknown`.
