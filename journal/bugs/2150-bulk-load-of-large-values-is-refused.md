# A bulk load of large values was refused on a healthy cluster

**Found by** an independent model that tested loads. Two `valkey-cli --pipe` with values of 10 KB, or one with 100 KB, got `TRYAGAIN` for 3 to 33% of their writes.

**Cause.** Since [bug 2047](2047-packet-loss-taken-for-congestion.md), a node aims at a delay of 200 to 500 ms. That admitted more bytes than the proposal queue takes, which refuses after 100 ms.

**Fix.** A window also bounds its bytes in progress: a quarter of `QueueBytes` for a shard, and half for the node. The excess waits in its connection. Ten such loads, with values up to 1 MB, had no refusal.

**Failed attempt.** At first the bound applied to any number of connections. A closed loop of 8 times 200 `MSET`s then waited for a window, which started an overload, and had 40% refused
instead of 2%. The bound is now lifted while three or more connections wait. Letting proposals wait longer in the queue was not tried, because it would loosen the 100 ms.

**Limit.** A window keeps room for four writes of any size, so values of several MB can still fill the queue.

**Tests.** pace `TestBulkLoadOfLargeWritesStaysWithinTheQueueCapacity`, `TestQueueCapacityCausesNoRefusalOfAClosedLoopOnManyConnections`; multiraft `TestAdmittedWritesOfAPipelineFitInTheProposalQueue`.
