# Transactions sent after a shard lost its majority locked healthy keys

**Found by** an independent model that tested transactions, in 10 of 10 transactions on a key that had been contended.

**Cause.** A contended key kept its direct write although its shard was silent, and a requested direct write cannot be given up.

**Fix.** No schedule makes a silent shard the last or the middle one. The attempt stages its record last, or writes last to a contended shard that
answers.

**Cost.** A contended key gets intents while its shard has left a request unanswered for 500 ms.

**Test.** txn `TestNewTransactionOnASilentShardLocksNoOtherKey`.
