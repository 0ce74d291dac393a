# An overload held writes for seconds without refusing them

**Found by** an independent model that tested overload. At twice the peak, pipelined `SET`s waited up to 3.8 s, and none was refused.

**Cause.** A pipelined plain write had no timeout, and a pipelined `TXN` one of 1 s.

**Fix.** While three or more connections wait, every write is admitted or refused 85 ms after its arrival. After 250 ms of that, the node lowers its target delay and refuses after 10 ms.
Plain writes behind a full pipeline time out as transactions do: after 85 ms if the backlog is growing, which [bug 2151](2151-bounded-closed-loops-are-refused.md) made observable.

**Failed attempts.** At first a closed loop of 16,384 got 600,000 refusals in 12 s. A limit returned to 4,096 transfers after each second without a wait, and the next wait
then started an overload. It now returns to what the node finishes within its target delay, and that loop has no refusal. A target of 1.5 base delays beside a light client
refused that client in the model of an uneven machine.

**Open.** One or two connections cannot be told from `valkey-cli --pipe`, which does not resend, so they are only slowed down. A backlog that does not grow waits behind a full pipeline for up to 1 s.
The first second of a flood is admitted as a burst, and delays a light client.
With three nodes on one saturated core, an admitted `SET` takes about 65 ms and a transfer 140 ms, so 14% of the flood and 78% of a light client's transfers were still later than 100 ms, up to 410 ms. A target of 15 ms made
99.8% of the flood and 85% of the transfers timely, but would starve a node that is slow at any load.

**Cost.** A bulk load on three or more connections to one node can get `TRYAGAIN`. An open loop of 200,000 `SET`s a second on three connections to each node, just at their capacity,
had 16% refused in one run with the early timeout behind a full pipeline. Without it, none was refused, and the median delay rose to 239 ms within 5 s.

**Tests.** pace `TestOverloadAdmitsOrRefusesEachWriteWithin100Milliseconds`, `TestClosedLoopWithinTheTargetDelayWaitsOnlyAtItsStart`, `TestOnlyARisingBacklogBehindFullPipelinesIsRefusedWithin100Milliseconds`,
`TestKnownIssueOverloadOnTwoConnectionsIsDelayedAndNotRefused`, `TestKnownIssueBoundedBacklogBehindFullPipelinesIsRefusedLate`, `TestKnownIssueStartOfAFloodDelaysALightClient`.
