# Restored tests of admission were less strict than their originals

**Found by** an independent model that compared the tests of [bug 2077](2077-weakened-tests-of-admission.md) with those of 0.2.1 and 0.3.0.

**Cause.** Some values and cases were lost when the tests were adapted to the new windows, and three scenarios that contradict the bounds were dropped.

| Test | Fix |
|---|---|
| pace `TestBulkLoadOfPlainWritesIsRefusedOnlyByAStalledShard` | The stall is 2 s again. |
| pace `TestClosedGateExemptsABoundedCostOfHeavyTransactions` | Nothing is exempt without a barrier. |
| pace `TestSixteenUnpipelinedTransactionsOfAnySizeAreAdmitted` | It is back. |
| frontend `TestHeavyTransactionsBeyondTheLimitOfAStalledNodeAreRefused` | It covers bytes too. |
| frontend `TestSaturatedNodeRefusesAWholeBacklogOfTransactionsWithin100Milliseconds` | Two connections fill the node. |
| txn `TestSuspectedParticipantGetsEarlyAnswers` | It covers a frozen node with both protocols. |
| pace `closed_loop_test.go` | [Bug 2151](2151-bounded-closed-loops-are-refused.md) |
| txn `TestKnownIssueRepeatedStallOfAParticipantGivesUnknown` | An expected failure: the cost of [bug 2053](2053-repeated-pauses-delay-transactions.md) |
