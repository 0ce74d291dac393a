# Two pauses of a node were taken for a congested network

**Found by** an independent model that tested the core. After two pauses of 350 ms of one of 16 nodes, 3 to 28 transactions got the `TRYAGAIN` of an overload, up to 4.4 s later.
On busy cores that lasted over 10 s. It is a regression of the fix of bug 71.

**Cause.** Two suspicions of one node started the windows, whose lowest size is below a light load.

**Fix.** The kernel of a paused process still acknowledges packets. So TCP must also report a recent loss or a queue of 50 ms, on the link to that node or on one of
replication. In three trials, the last refusal came 17 ms after the pause.

**What failed.** Enforcing a window only once a later attempt was late too halved the simulated commits during a backlog. Doing that only while one node is suspected did not help on busy cores.

**Cost.** Congestion is not detected behind a TCP proxy, or on another system than Linux.

**Tests.** txn `TestBriefPausesOfOneNodeRefuseNothingAfterItResumes`; transport `TestOnlyARecentLossOrAQueueIsCongestion`.
