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
