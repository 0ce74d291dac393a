# Stalled intents delay a pipeline that also has transactions

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. With a `TXN` after each of 200 reads, it took 10.5 s. 0.2.0 takes 0.01 s.

**Cause.** The bound of bug 308 applies to one submission, and each `TXN` starts another.

**Fix.** When a read gives up on a second stalled intent, the node probes all its intents concurrently, at most once a second. Reads of those without an answer after 50 ms fail at once.
On real processes, the pipeline takes 0.53 s.

**Rejected.** A bound for each connection would also refuse healthy keys that have a pending transaction.

**Test.** kv `TestManyStalledIntentsDelaySeparateSubmissionsBriefly`.
