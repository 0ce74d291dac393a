# An overload held writes for seconds without refusing them

**Found by** an independent model that tested overload. At twice the peak, pipelined `SET`s waited up to 3.8 s, and none was refused.

**Cause.** A pipelined plain write had no timeout, and a pipelined `TXN` one of 1 s.

**Fix.** While three or more connections wait, every write is admitted or refused 85 ms after its arrival. After 250 ms of that, the node lowers its target delay and refuses after 10 ms.
Plain writes behind a full pipeline time out as transactions do: after 85 ms if the backlog is growing, which [bug 2151](2151-bounded-closed-loops-are-refused.md) made observable.

**Failed attempts.** At first a closed loop of 16,384 got 600,000 refusals in 12 s. A limit returned to 4,096 transfers after each second without a wait, and the next wait
then started an overload. It now returns to what the node finishes within its target delay, and that loop has no refusal. A target of 1.5 base delays beside a light client
refused that client in the model of an uneven machine.

**Two connections.** They were exempt as a bulk load: at twice the peak, no write was refused, and the slowest took 1,846 ms. The bound now applies from two waiting connections on, and to a single one
if most writes in its window are from others. The same load then had half of its writes refused, and the slowest answer took 266 and 637 ms in two runs, against 264 ms on eight connections.
Exempting two connections unless their demand rose did not work: a flood of 4 KB values fills the buffers as fast as a bulk loader, and its writes still waited for 1,096 ms.

**Open.** One connection on an idle node cannot be told from `valkey-cli --pipe`, which does not resend, so it is only slowed down. Several that fill their socket buffers at once wait behind a full pipeline for up to 1 s.
The first second of a flood is admitted as a burst, and delays a light client.
With three nodes on one saturated core, an admitted `SET` takes about 65 ms and a transfer 140 ms, so 14% of the flood and 78% of a light client's transfers were still later than 100 ms, up to 410 ms. A target of 15 ms made
99.8% of the flood and 85% of the transfers timely, but would starve a node that is slow at any load.

**Cost.** A bulk load on two or more connections to one node can get `TRYAGAIN`. Two `valkey-cli --pipe` behind `awk` had 47% of their `SET`s and 76% of their `TXN`s refused; two that read files, and any single one, had none.
An open loop of 200,000 `SET`s a second on three connections to each node, just at their capacity,
had 16% refused in one run with the early timeout behind a full pipeline. Without it, none was refused, and the median delay rose to 239 ms within 5 s.

**Tests.** pace `TestOverloadAdmitsOrRefusesEachWriteWithin100Milliseconds`, `TestClosedLoopWithinTheTargetDelayWaitsOnlyAtItsStart`, `TestRisingBacklogBehindFullPipelinesIsRefusedWithin100MillisecondsAndABulkLoadIsNot`,
`TestKnownIssueOverloadOnOneConnectionIsDelayedAndNotRefused`, `TestKnownIssueBacklogThatFillsTheSocketBuffersIsRefusedLate`, `TestKnownIssueStartOfAFloodDelaysALightClient`.
