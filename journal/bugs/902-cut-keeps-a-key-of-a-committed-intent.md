# A cut keeps an overdue key of an acknowledged transaction

**Found by** an independent model that tested the core. Release 0.2.0 has the fault too.

**Symptom.** With syncs of 300 ms, 21 of 24 snapshots had a key up to 1.5 s past due, although its cross-shard `TXN` was acknowledged before the cut. A restore expires the key at once, and nothing is lost.

**Cause.** A participant logs the outcome after the reply, so the cut still has the intent. The cut judged its key by the clock of the grant, whether or not the intent was committed.

**Failed attempt.** With `outcomeLogDelay` at 0, the finder's script found 15 and 24 such keys in two runs, instead of 60. The entry still needs a sync after the reply, and each transaction would pay for it.

**Fix.** A committed intent no longer stops the clock of its keys (`Attempt.StopsClock`). That holds only for counted attempts, which exist from cluster version 4 on. So stored cuts
keep their contents, no format changes, and all leaders of a cluster in an upgrade agree. Apply is unchanged: it never let a command use such a key.

The rule of the cut alone would be wrong, because a read during the barrier could still return a key that the cut lacks. So three more things changed:

- Reads use the same rule. If only guards keep an overdue key alive, a read asks for their outcome as it does for a write. A guard of a key that is not overdue delays no read.
- An expiry time that exists only in an intent also makes the leader log the time of the cut.
- The intents that the cut has no longer lower its clock. The undecided ones keep their own keys, and one of them would have kept every later key of the shard.

**Rejected** before they were built:

- Judging every committed intent by the shard's clock changes the contents of stored cuts.
- Lowering or raising the [clock of the cut](../expiry-in-cuts.md) does not reach such a key. The cut would need a new stored list of the intents whose outcome the leader knew.
- Replying only after all outcomes are logged adds a round of replication to each cross-shard transaction.
- A cut that waits for the outcomes does not end under load, because new ones arrive.

**Tests.** record `TestCutExpiresAKeyIfAllItsIntentsAreCountedAndCommitted`; kv `TestReadAfterACutAgreesWithItOnAnOverdueKeyUnderAnIntent`, `TestGuardOfAKeyThatIsNotDueDelaysNoRead`.
