# A redo committed two attempts of one id

**Found by** an independent model that tested the operator's tools.

**Symptom.** After `shard recover`, one side of a resent transfer was applied twice, and the report was empty.

**Cause.** The survivor was a deposed leader whose uncommitted entries had staged the first attempt, which all shards had granted. Its successor had committed the resend. The redo applied the recovery rule to each attempt alone.

**Fix.** An attempt that is only staged is aborted if a later attempt of its id has committed.

**Test.** `TestRedoFromDeposedLeadersAppliesEveryTransactionOnce` gives random survivors entries that their successors have replaced. It failed for 13 of 600 seeds without the fix, and for none of 4,000 with it.
