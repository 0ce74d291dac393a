# A transaction got a final error that no serial order gives

**Found by** an independent model that tested the core. `TXN id IFEQ status open INCRBY balance 1` got `ERR value is not an integer`, although the balance
was an integer whenever the status was open. 0.2.0 does that too.

**Cause.** A failed vote holds no lock. Another transaction changed both keys between that vote and the other shard's grant of the guard.

**Fix.** An error is final only if its shard was asked after the other shards had granted their guards. Otherwise the next attempt asks it last.

**Cost.** Such an error takes one more attempt.

**What remains.** If two shards each have a guard and an invalid increment, neither holds a lock. Each shard's guards and error are then of one instant, but the two instants can differ.
Nothing is applied.

**Tests.** txn `TestErrorIsFinalOnlyIfTheGuardsHeldAtItsTime`, `TestErrorsBesideATrueGuardAreFinal`.
