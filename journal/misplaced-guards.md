# Refusing a guard that follows an increment

**Problem.** A program that adds a fee to a payment repeats `IFGE` and `INCRBY`, and overdraws the account ([bug 3140](bugs/3140-misplaced-guard-overdrew-an-account.md)).
An error is only safe if it is true. A client that resends after `UNKNOWN` and gets "nothing was applied" pays again with a new id, so
the refusal must be ordered with every earlier send of that id, also one from before `upgrade finalize`.

| Option | Verdict |
|---|---|
| Let guards see earlier writes | It silently changes the outcome of programs that follow the manual, and escrow evaluates bounds without a transaction's own increments. |
| Refuse in the parser | It answers with an error for an id that has committed, and a delayed send can commit after the error. |
| Refuse in the parser after reading the id's record | The delayed send remains. |
| Refuse in the evaluator of the key's shard | Correct, but replicas must agree, so it needs a new version of the shard commands, and other shards take intents in vain. |
| **The home stages the attempt and finalizes it as failed, without requesting a vote** | Chosen |

The chosen path already existed for a guard that fails before the record is staged. It adds no log format and no message. A stored outcome
wins, because the stage action returns it. A pending attempt is decided first. A crash between the two actions leaves a staged record without
grants, which recovery aborts, and the resend fails again.

**Cost.** One pass over the operations of each transaction, and a map of its keys only if a bound follows some increment. I did not time it.
While a shard of its keys is unavailable, a misplaced guard gets `TRYAGAIN` like any transaction.

**Generators.** Two in the black-box check and one in the tests of the coordinator drew such transactions at random. They now put `IFGE` and `IFLE` first,
which changes no outcome under the former rule.
