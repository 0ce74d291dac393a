# An overload held writes for seconds without refusing them

**Found by** an independent model that tested overload. At twice the peak, pipelined `SET`s waited up to 3.8 s, and none was refused.

**Cause.** A pipelined plain write had no timeout, and a pipelined `TXN` one of 1 s.

**Fix.** While three or more connections wait, every write is admitted or refused 85 ms after its arrival. After 250 ms of that, the node lowers its target delay and refuses after 10 ms.
Plain writes behind a full pipeline time out as transactions do.

**Failed attempts.** At first a closed loop of 16,384 got 600,000 refusals in 12 s. A limit returned to 4,096 transfers after each second without a wait, and the next wait
then started an overload. It now returns to what the node finishes within its target delay, and that loop has no refusal. A target of 1.5 base delays beside a light client
refused that client in the model of an uneven machine.

**Open.** One or two connections cannot be told from `valkey-cli --pipe`, which does not resend, so they are only slowed down. Behind a full pipeline the first refusal takes 1 s.
With three nodes on one saturated core, an admitted `SET` takes about 65 ms and a transfer 140 ms, so 14% of the flood and 78% of a light client's transfers were still later than 100 ms, up to 410 ms. A target of 15 ms made
99.8% of the flood and 85% of the transfers timely, but would starve a node that is slow at any load.

**Cost.** A bulk load on three or more connections to one node can get `TRYAGAIN`. One `valkey-cli --pipe` loaded 3 million keys without an error, but four at once had half of theirs refused.

**Tests.** pace `TestOverloadAdmitsOrRefusesEachWriteWithin100Milliseconds`, `TestClosedLoopWithinTheTargetDelayWaitsOnlyAtItsStart`, `TestKnownIssueOverloadOnTwoConnectionsIsDelayedAndNotRefused`.
