# 3140: A misplaced guard overdrew an account

**Symptom.** With a balance of 120, `TXN t IFGE a 100 INCRBY a -100 IFGE a 100 INCRBY a -100` answered `OK` and left -80.

**Cause.** Guards see the state before the transaction. The manual said so, but the second guard reads as if it saw the first debit.

**Fix.** From cluster version 6, an `IFGE` or `IFLE` after an `INCRBY` of its key is a final failure of the id. [The journal](../misplaced-guards.md) has the options.

**Tests.** `TestMisplacedGuardIsAFinalFailure` and the others in its file, and `TestOutcomesSurviveFailoverAndRestore` on real processes.
