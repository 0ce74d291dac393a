# Stalled intents delay a pipeline that also has transactions

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. With a `TXN` after each of 200 reads, it took 10.5 s. 0.2.0 takes 0.01 s.

**Cause.** The bound of bug 308 applies to one submission, and each `TXN` starts another.

**Open.** No fix was tried. The bound could belong to the connection.

**Test.** kv `TestKnownIssueStalledIntentsDelayEachSubmission` shows the cause.
