# 2802: A resend waited twice for its refusal

**Found by** an independent model that tested the core. Release 0.3.0 has it.

**Symptom.** A `TXN` whose id had an outcome got `TRYAGAIN` after 2.0 to 2.3 s, from a leader whose followers had just been frozen. A new id got its reply after 1.52 s.

**Cause.** txn `answerFromRecord` holds back the refusal for a quorum check, to give the first outcome instead. That check has a timeout of its own, which added to the earlier wait.

**Fix.** The coordinator's tick delivers the refusal 1.5 s after the start of the transaction. In the same three trials, the slowest reply took 1.6 s.

**Cost.** If the quorum check succeeds only after that time, the client needs another resend to learn the outcome.

**Test.** txn `TestResendWaitsForItsQuorumCheckUntilTheDecisionTimeout`, which failed without the fix.
