# 2400: On slow links, a restart of all nodes took 12 s

**Found by** an independent model that tested restarts. No release had it.

**Symptom.** Three nodes served 11.8 s after a kill of all with round trips of 40 ms, and 13.3 s with 80 ms, against 1.6 s before the start check of [bug 2008](2008-copies-serve-half-a-transfer.md).

**Cause.** No barrier succeeds with round trips above three quarters of the hold timeout. The checksum round repeated its barrier for 10 s before it worked without one.

**Fix.** If shards await the round, the computation without a barrier starts after 1 s, beside the barrier, and the first result counts. It first adds up the stored sums, up to five times.
That reads no evidence and sends one number for each shard, and shards that refuse clients soon give the expected total. Any other total goes to the exact computation.
A pass asks the new leader of a shard whose leader has changed, instead of failing.

**Result.** 2.7 to 2.8 s with 40 ms, and 3.4 to 5.6 s with 80 ms, in three runs each.

**Wrong guess.** The first version required two equal passes without any grant, like the exact computation. In the test, a grant outlasted all five passes.

**Tests.** `TestAwaitedRoundDoesNotWaitForAFailingBarrier` and `TestIdleTotalMatchesOnlyWithoutALoss`.
