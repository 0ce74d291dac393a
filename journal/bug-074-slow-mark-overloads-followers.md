# 74: a slow mark turned brief congestion into a lasting overload

Found by an independent model that tested overload. Nodes were capped at 1.08 times the busiest one's packet rate, and the coordinator's link was congested for 8 s.
It was marked slow, its followers led half as much again, and payments still failed 30 s after the repair.

**Cause.** The mark lasted 10 minutes, whatever became of its cause.

**Fix.** It now ends 10 s after it began, once the node answers in time ([73](bug-073-stale-slow-marks.md)).

**Result: partial.** With 18 nodes and 1,500 payments a second, none failed. With 48 nodes at 1,500 to 2,000 a second on 8 cores, the mark ended about 10 s after the repair, but
2 to 13% of the payments still failed after 30 s, in every run, also at a cap of 1.2, and twice a node was marked again. The clients' resends took about 200 of a node's 1,200 packets a second, which was
its spare capacity ([71](bug-071-collapse-after-burst.md)). Those cores could not carry the original 4,000 a second.
At this size the same congestion without any mark also fails: 876 payments in 12 s, against 16,021 before the fixes.

Coalescing of writes did not cure it. With 48 nodes and 300 payments a second on 4 cores, 85 payments failed 30 to 42 s after the repair, against 87 without it, and no snapshot completed
in either run.

**Tests.** `TestSlowMarkEndsWithItsCauseAndGrowsIfPingsMissIt`. `TestKnownIssueResendsKeepAClusterWithLittleSpareCapacityOverloaded` shows what remains.
