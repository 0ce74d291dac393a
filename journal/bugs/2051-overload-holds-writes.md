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

**Failed attempt.** Commit 827383f7 applied the timeout of 85 ms from two waiting connections on, and removed the wait of 500 ms for the first batches of a burst. In an overload on two connections, late writes fell
from 100% to 18%, and the slowest from 4,476 to 630 ms (one run each), so the bound still did not hold. An independent model that tested it found new refusals on healthy clusters:

- Two `valkey-cli --pipe` loads of `TXN`s or 10 KB values on an idle node had 10 to 80% refused in 12 of 12 runs, against 0 of 12. So had two redis-py pipelines. The manual of 0.3.0 lets two connections wait.
- A closed loop of 20,000 `SET`s that ends within 300 ms was refused in 4 of 5 runs with snapshots and 2 of 5 without, against 0 of 10.

It also needed four tests of bulk loads to become weaker, so it was undone. Exempting two connections unless their demand rises does not work either: a flood of 4 KB values fills the buffers as fast as a bulk loader.

**Cost.** A bulk load on three or more connections to one node can get `TRYAGAIN`. An open loop of 200,000 `SET`s a second on three connections to each node, just at their capacity,
had 16% refused in one run with the early timeout behind a full pipeline. Without it, none was refused, and the median delay rose to 239 ms within 5 s.

**Tests.** pace `TestOverloadAdmitsOrRefusesEachWriteWithin100Milliseconds`, `TestClosedLoopWithinTheTargetDelayWaitsOnlyAtItsStart`, `TestOnlyARisingBacklogBehindFullPipelinesIsRefusedWithin100Milliseconds`,
`TestKnownIssueOverloadOnTwoConnectionsIsDelayedAndNotRefused`, `TestKnownIssueBoundedBacklogBehindFullPipelinesIsRefusedLate`, `TestKnownIssueStartOfAFloodDelaysALightClient`.
