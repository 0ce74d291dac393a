# Dumps of a replica omitted acknowledged transactions

**Found by** an independent model that tested operations. 400 of 400 keys were in no node's dump. The files in `replaced/` and `damaged/` lacked them too.

**Cause.** A transaction is acknowledged while its writes are still intents, and only values were printed.

**Fix.** All three print each pending write with its transaction id. One replica cannot know the outcome, so the lines are marked instead of merged.

**Cost.** `import` refuses such lines until the operator has decided them.

**Test.** membership `TestDumpHasTheWritesOfUnresolvedTransactions`.
