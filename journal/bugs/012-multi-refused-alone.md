# Bug 12: MULTI is refused alone

**Found by** an independent model that tested request handling.

**Symptom.** Under memory pressure a `MULTI` that was split across two socket reads got `TRYAGAIN`, and its commands ran without it and without
`WATCH`.

**Cause.** The reader discarded whichever request was incomplete, without knowing its name.

**Fix.** A request is discarded only once its name has arrived and it is larger than any of `MULTI`, `EXEC` and `DISCARD`. A `WATCH` that is refused
for any temporary reason fails the `EXEC` that was pipelined behind it.

**Attempts, cost and limits.** A size test alone was the first attempt. It still discarded a long `WATCH` unnoticed.

**Test.** frontend `TestMultiAndExecAreNotDiscardedForLackOfMemory`, `TestWatchedExecGetsNullInPlaceOfARefusal`.
