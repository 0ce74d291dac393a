# Four lost packets throttled a whole cluster

**Found by** independent models that tested overload and recorded histories under network faults. A loss of 0.4% took 42,000 transfers a second to 1,200.
A longer path, or three outages of 300 ms, caused refusals on healthy nodes for 30 s.

**Cause.** Any sign of congestion from TCP imposed the network limits for 30 s: a floor of a fraction of one transfer, and a base delay of at most 50 ms.
Coalescing then used up the target delay, so the windows stayed at that floor.

**Fix.** The network is the bottleneck only while over a tenth of the writes also time out, in two checks in a row. Its target rises again with each check
without a timeout. Without an overload, a node aims at 200 to 500 ms and keeps 512 transfers ([flow control](../flow-control.md#limits-only-where-they-help)).
A round also raises a limit to its floor, which it never did after the network limits had ended.

**Alternative.** Dropping the loss signal, and requiring a queue and one timeout, passed the same checks. It missed a cap that drops without queueing, and a false alarm still lasted 30 s.

**Result.** 51,248 transfers a second before that loss, and at least 51,185 with it. No refusal with a longer path or after outages.

**Cost.** In the models, a capped network commits 22 to 25 transfers a tick in a burst instead of 32, and a replica behind a full link catches up in 33 s instead of 11.5 s.

**Tests.** pace `TestSlowNodeWithSpareCapacityRefusesNothing`, `TestRefusingNodeThatIsSlowAtAnyLoadKeepsItsUsualRate`, `TestRoundRaisesALimitToItsFloor`.

## The limit outlasted a real loss

**Found by** an independent model that recorded payments under network faults. After 3 s of 12% loss on one of three nodes, or one dead link, all nodes refused a light load for 10 to 18 s.

**Cause.** The target rose by 5% a check, and the limit lasted 5 s beyond that. Meanwhile each delayed write renewed coalescing, whose 10 ms a hop kept the windows at their floor, which delayed the next write.

**Fix.** Coalescing ends once TCP shows no queue, and neither a packet nor a write was lost for 1 s. The windows then grow, because the delay is below their target. The limit itself is suspended after 5 s
without congestion or a lost write. Its target is kept as long as before, so one further lost write resumes it.

**Result.** The last refusal came 1.0 to 1.6 s after the fault, in two faults each of 12% loss, 25% loss and a dead link.

**What failed.** The model of a capped network tells every node of every loss. With only its own losses, a node of a saturated cluster sees none for over 3 s. Suspending the limit after 1, 2 or 3 s left resends
30 s after the burst in 3 of 3 seeds each, and so did doubling the target after 1 s. With 5 s, five of six seeds pass; the sixth fails in the same way without any suspension.

**Cost.** A capped node that sees no loss or queue for a second sends more packets until the next one. The models have no coalescing, so they do not measure that.

**Tests.** pace `TestLightLoadIsNotRefusedTwoSecondsAfterPacketLoss`, `TestNetworkLimitEndsWithTheCongestionAndResumesWithOneLostWrite`; txn `TestPacketLimitedClusterRecoversIfEachNodeSeesOnlyItsOwnLosses`;
transport `TestCongestionIsRecentOnlyWhileLossesOrAQueueContinue`.
