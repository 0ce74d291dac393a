# A late vote of a stopped leader made a node refuse transactions on healthy shards

**Found by** an independent model that tested the core. After a `SIGTERM`, one node answered `TRYAGAIN` to every transaction on up to 59 of 64 shards, for as long
as the stopped node was down. Plain writes of the same keys succeeded. Release 0.2.0 has it too.

**Cause.** A vote of the former leader arrived after the request had been repeated to its successor, and was stored as a hint that the former one leads. Only an answer
corrected a hint. Once its node was suspected, transactions were refused before anything was sent, and each refusal renewed the suspicion.

**Fix.** A hint ends when its node is suspected.

**Cost.** If a correct hint ends, requests go to the leader that the topology names, and are redirected.

**Test.** `TestLateVoteOfAStoppedLeaderRefusesNoTransactionOfItsSuccessor`.
