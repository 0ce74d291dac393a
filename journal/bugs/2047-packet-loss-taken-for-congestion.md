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

**Fix.** The limit and coalescing are suspended once TCP shows no congestion and no write was lost for 5 s. The target is kept as long as before, so one further lost write resumes the limit.

**Result.** The last refusal came 4.7 and 5.4 s after a loss of 25%. That is how long TCP's losses count as congestion. 24 capped nodes served 2,090 and 2,170 payments a second in a burst.

**What failed.** The model of a capped network tells every node of every loss. With only its own losses, a node of a saturated cluster sees none for over 3 s. Suspending the limit after 1, 2 or 3 s left resends
30 s after the burst in 3 of 3 seeds each, and so did doubling the target after 1 s. With 5 s, five of six seeds pass; the sixth fails in the same way without any suspension.

Ending only coalescing after 1 s without a loss ended the refusals within 1.6 s, and passed the models, which have no coalescing. But 24 real nodes with a packet cap then served 940 to 2,040 payments
a second in a burst, against 1,800 to 2,440, on three shared cores. It was undone.

**Tests.** pace `TestLightLoadIsNotRefusedSixSecondsAfterPacketLoss`, `TestNetworkLimitEndsWithTheCongestionAndResumesWithOneLostWrite`; txn `TestPacketLimitedClusterRecoversIfEachNodeSeesOnlyItsOwnLosses`.
