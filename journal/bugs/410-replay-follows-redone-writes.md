# A replayed transaction runs after the redone writes that followed it (open)

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** A deposit with `IFABSENT` was lost as a whole, and a later credit to that account was redone. The replay of the deposit got `GUARDFAILED`,
and the balance was 5 instead of 105.

**Cause.** The redo precedes the replay, as the manual repair did.

**Status.** Nothing of the deposit survives, so the cluster cannot tell this case from a credit to a new account. Redoing only after the replay would leave
the transfer partial until then. The replay shows the error, and `completed_ids` names the transactions that ran first.

The survivors are the same in a run without the deposit, where the credit must create the account, and no client need ever replay. Each remaining choice breaks another promise:

| Choice | Result |
|---|---|
| Evaluate a replayed transaction before the redone writes | The cluster cannot tell a replay from a new transaction, and later transactions may have used the credit. |
| Copy every write to a second shard | The deposit would survive, but so would it with more replicas. Any number of copies can be lost. |

**Test.** `TestKnownIssueGuardOfAReplayedTransactionSeesALaterRedoneWrite`.
