# Orphaned attempts locked a hot account for over 4 s

**Found by** an independent model that tested transactions, with over 12,000 attempts pending when all nodes were killed.

**Cause.** A shard asked about 1,024 votes every 300 ms, however fast the answers came.

**Fix.** That number is now a window. Each tick asks about as many further intents as have been decided.

**Cost.** None.

**Test.** txn `TestManyOrphansAreDecidedWithinTwoSeconds`.
