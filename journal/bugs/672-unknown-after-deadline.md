# A plain write got `UNKNOWN` after 1.6 s

**Found by** an independent model that tested the time bounds. It froze both followers. 0.2.0 has the fault too.

**Symptom.** The reply took 1.50 to 1.60 s, against the promised 1.5 s, so a client with a timeout just above that lost its connection.

**Cause.** Proposals expired on the tick of 100 ms, and their time counted from the log entry, after a wait in the queue of up to 100 ms.

**Fix.** The time counts from the submission, and the last tick before the deadline sets the short timer.

**Limit.** The wait for a leader or for admission before the submission does not count.

**Cost.** A write that would have committed in those last 100 to 200 ms now gets `UNKNOWN`.

**Test.** multiraft `TestUndecidedProposalEndsWithinDecisionTimeoutWhateverTheTick`.
