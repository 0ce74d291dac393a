# A transaction got a final error that no serial order gives

**Found by** an independent model that tested the core. `TXN id IFEQ status open INCRBY balance 1` got `ERR value is not an integer`, although the balance
was an integer whenever the status was open. 0.2.0 does that too.

**Cause.** A failed vote holds no lock. Another transaction changed both keys between that vote and the other shard's grant of the guard.

**Fix.** An error is final only if its shard was asked after the other shards had granted their guards. Otherwise the next attempt asks it last.

That is not enough if several shards with guards fail. An attempt that is never staged then locks only the other guards, and repeats one failed vote.

**What failed, and remains.** A guard can itself be the error, as `IFGE` on `10.50` is, and no vote can then lock it. The first version repeated such a transaction for ever, as a model that tested it
found (`TestErrorsOfGuardsOnSeveralShardsAreFinal`). The error is now final after three attempts have met it. If two shards fail and their keys change during those, the reply can still be `ERR`
instead of `GUARDFAILED` (`TestKnownIssueErrorsOfGuardsOnTwoShardsHideAFalseGuard`).

**Cost.** Such an error takes one to three more attempts.

**Tests.** txn `TestErrorIsFinalOnlyIfTheGuardsHeldAtItsTime`, `TestErrorsBesideATrueGuardAreFinal`, `TestErrorsOnTwoGuardedShardsHideNoFalseGuard`.
