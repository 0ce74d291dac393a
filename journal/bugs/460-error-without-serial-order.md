# A transaction got a final error that no serial order gives

**Found by** an independent model that tested the core. `TXN id IFEQ status open INCRBY balance 1` got `ERR value is not an integer`, although the balance
was an integer whenever the status was open. 0.2.0 does that too.

**Cause.** A failed vote holds no lock. Another transaction changed both keys between that vote and the other shard's grant of the guard.

**Fix.** An error is final only if its shard was asked after the other shards had granted their guards. Otherwise the next attempt asks it last.

That is not enough if several shards with guards fail. An attempt that is never staged then locks only the other guards, and repeats one failed vote.

A guard can itself be the error, as `IFGE` on `10.50` is. In that attempt `IFGE` and `IFLE` therefore lock a value that is no integer instead of failing. This flag of the
logged operation needs cluster version 3.

**What failed.** The first version repeated such a transaction for ever, as a model that tested it found (`TestErrorsOfGuardsOnSeveralShardsAreFinal`). The second made the error final after
three attempts, which could still hide a false guard. That rule remains until `upgrade finalize`.

**Cost.** Such an error takes one to three more attempts.

**Tests.** txn `TestErrorIsFinalOnlyIfTheGuardsHeldAtItsTime`, `TestErrorsBesideATrueGuardAreFinal`, `TestErrorsOnTwoGuardedShardsHideNoFalseGuard`,
`TestErrorsOfGuardsOnTwoShardsHideNoFalseGuard`.
