# A read-only TXN returned a due key just after a barrier

**Found by** an independent model that tested the core.

**Symptom.** With 24 cuts, 5 of 280 read-only transactions returned a key that was 30 ms past due. They were sent 10 to 17 ms after a barrier had ended. `GET` never did.

**Cause.** The read asked `HasRecentBarrier`, which is meant for timeouts, and stays true for 20 ms after the barrier.

**Fix.** It returns a due key only if the apply gate has also been closed since the read reached the shard, as `GET` does.

**Cost.** A read of a due key in those 20 ms waits for a log entry, as at other times.

**Test.** txn `TestReadOnlyTransactionReturnsADueKeyOnlyIfItOverlapsABarrier`. The finder's script now has no such reply in 840 reads.
