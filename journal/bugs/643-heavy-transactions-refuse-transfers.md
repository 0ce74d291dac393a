# A few large transactions made a node refuse transfers

**Found by** an independent model that tested the fix of bug 408, which caused it. No release had it.

**Symptom.** 16 connections each had one `TXN` of 256 KB in progress. 974 of 1,421 transfers of another connection got `TRYAGAIN`, against none before.

**Cause.** Both kinds shared one limit, which eight such transactions filled. Two filled the reserve of unpipelined connections.

**Fix.** Transactions with a weight of 8 or more have a separate limit, whose reserve holds at least 16. The same load now has no refusal of either kind.

**Cost.** A node can admit a full limit of each kind at once.

**Tests.** `TestHeavyTransactionsCauseTheRefusalOfOnlyHeavyOnes`, `TestSixteenUnpipelinedTransactionsOfAnySizeAreAdmitted`.
