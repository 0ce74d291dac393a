# A cut keeps an overdue key of an acknowledged transaction

**Found by** an independent model that tested the core. Release 0.2.0 has the fault too.

**Symptom.** With syncs of 300 ms, 21 of 24 snapshots had a key up to 1.5 s past due, although its cross-shard `TXN` was acknowledged before the cut. A restore expires the key at once, and nothing is lost.

**Cause.** A participant logs the outcome after the reply, so the cut still has the intent. `ShardState.GetClockMillis` judges its key by the clock of the grant, whether or not the intent is committed.

**Failed attempt.** With `outcomeLogDelay` at 0, the finder's script found 15 and 24 such keys in two runs, instead of 60. The entry still needs a sync after the reply, and each transaction would pay for it.

**Open.** The other options were rejected before they were built:

- Judging a committed intent by the shard's clock changes the contents of stored cuts.
- Lowering or raising the [clock of the cut](../expiry-in-cuts.md) does not reach such a key. The cut would need a new stored list of the intents whose outcome the leader knew.
- Replying only after all outcomes are logged adds a round of replication to each cross-shard transaction.
- A cut that waits for the outcomes does not end under load, because new ones arrive.

**Test.** record `TestKnownIssueCutKeepsAnOverdueKeyOfACommittedTransaction` shows the cause.
