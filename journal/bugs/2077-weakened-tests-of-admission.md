# Tests of the 100 ms bound had been loosened or deleted

**Found by** an independent model that compared the tests of 0.2.1 and 0.3.0. The scenarios are back with the bounds of 0.2.1, against today's code.

| Test | What it showed |
|---|---|
| frontend `TestSaturatedNodeRefusesAWholeBacklogOfTransactionsWithin100Milliseconds`, `TestHeavyTransactionsBeyondTheLimitOfAStalledNodeAreRefused` | A blocked node refused a backlog only after a second. |
| frontend `TestOverloadedShardRefusesOnlyItsWritesWithin100Milliseconds`, with a full shard | A pipeline must not wait behind the writes of others. |
| pace `TestExcessTransactionsAreRefusedAndTheOthersStayFast`, `TestOverloadOfPlainWritesAddsAtMost80MillisecondsToTheBaseDelay` | The p99 was 134 ms, and 317 ms with a slow disk. The floor in an overload is now 32 transfers, and the target a third above the base delay. |
| pace `TestOverloadEndsAlthoughTheBaseDelayHasRisen` | With that target a limit rose too slowly. It now doubles after the base delay has risen. |
| pace `TestClosedGateCausesNoRefusalOfTransactions` | A write that already waited did not see the gate close. |
| pace `TestClosedGateExemptsABoundedCostOfHeavyTransactions` | A closed gate admitted any cost. |
| pace `TestUnpipelinedReserveOutlastsAFallingLimit` | Stalled pipelines left unpipelined clients no reserve of 512 transfers. |
| txn `TestLastingBacklogDrainsItsQueuesWhenADelayedSnapshotStarts` | Nothing drained a congested network for a snapshot. |
| txn `TestRepeatedPausesOfANodeDelayNoTransactionAfterItResumes`, `TestSuspectedParticipantGetsEarlyAnswers` | [Bug 2053](2053-repeated-pauses-delay-transactions.md) |

`TestWaitingWriteIsAdmittedOrTimesOut`, `TestOnlyAFullWindowRefusesAndStartsCoalescing`, `TestStalledHeavyTransactionsLeaveRoomOnlyForLightOnes` and
`TestRefusedBacklogKeepsTheOrderOfRepliesAndAnswersItsReads` are back too. The catalog's test of drains on the wall clock is not, because a snapshot now starts the drain itself.

`TestPipelinedPlainWritesAreRefusedOnlyByAStalledShard` asserted that eight connections wait for 4 s, against the bound. It now covers a bulk load on two.

snapshot `TestFrozenMemberBlocksNoReadAndDelaysNoWriteBeyondTheBound` asserts the bounds on real processes, with a member frozen inside a barrier
([bug 2350](2350-barrier-test-passes-wrong-builds.md)).
