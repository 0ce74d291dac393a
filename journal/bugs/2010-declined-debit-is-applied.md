# 2010: `shard recover` applies a debit that got `GUARDFAILED`

**Open.** The report now names the transaction.

**Found by** the project's own review, and reproduced by an independent model that tested node identity.

**Symptom.** A leader logs a debit that its followers never get, and crashes. The next leader declines the resend. Both followers are lost, and the recovery applies the first send. The report listed nothing.

**Why the outcome cannot be known.** Take a second history in which one follower got the entry, and the next leader answered the resend with `OK`. The survivor's disk is the same in both, and so are
the repository and all other shards, unless a cut followed, which the recovery would then choose. Dropping the entry loses an acknowledged write in the second history, and keeping it is wrong in the first.
Storing the commit index before each answer does not help, because the survivor gave neither answer.

**Change.** The plan reads each survivor's entries after its commit index, and lists their transactions as `uncertain_ids`. A survivor of release 0.3.0 or earlier lists none.

**Test.** `TestLimitRecoveryAppliesAndNamesADebitThatALaterLeaderDeclined` requires the name, and then is an expected failure.
