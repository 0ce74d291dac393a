# A shard that awaited its redo still sent a refusal

**Found by** the model that fixed bug 53, in one of 300 random recoveries. It was not reproduced on real processes.

**Symptom.** A transaction was completed on all its shards, but its healthy home had forgotten the id, so the replay applied it again.

**Cause.** The re-formed shard ended a waiter of its old term, and reported that vote although it answers no message. The home aborted the attempt.

**Fix.** It reports no votes until its redo has ended. A committed attempt that a healthy home has aborted is also listed.

**Test.** Seed 223 of `TestRedoOfLargerTransactionsCompletesOrListsEach`.
