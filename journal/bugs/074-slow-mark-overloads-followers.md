# 74: a slow mark turned brief congestion into a lasting overload

Found by an independent model that tested overload. Nodes were capped at 1.08 times the busiest one's packet rate, and the coordinator's link was congested for 8 s.
It was marked slow, its followers led half as much again, and payments still failed 30 s after the repair.

**Cause.** The mark lasted 10 minutes, whatever became of its cause.

**Fix.** It now ends 10 s after it began, once the node answers in time ([73](073-stale-slow-marks.md)).

A further cause was that [marks cascaded](642-slow-marks-cascade.md).

**Result.** The original case, 48 nodes at 4,000 payments a second, passed on 16 idle cores: twice at its cap of 1.08, once at 1.03, and once as the control. No payment failed, and the p99 was 39 to 58 ms.
The build without the second fix passed too, in one run. Earlier failures on 48 nodes had 4 to 10 shared cores, and 300 to 2,000 payments a second.

**What remains.** At 600 payments a second, the load was still not served 30 s after the repair, in three runs on busy cores without the second fix, and in one with it. A capture showed why. The coordinator stayed at its cap of 900 packets a second, while
the median node received under 500.

| Packets a second at the coordinator | Before the congestion | After it |
|---|---|---|
| Replication | 430 | 290 |
| Reports and leases | 130 | 170 |
| Transactions | 140 | 170 |
| Clients | 20 | 160 |
| Barriers, pings and new connections | 0 | 80 |

At that load two nodes exchange half a request a second, which the smallest window still admits. So the windows shed nothing, and their refusals only cause resends.

**What failed.** Sharing the quorum checks of leases, and sending fewer reports to a late coordinator, saved about 150 packets a second, but that case did not recover sooner in one run. Neither was kept.

**Tests.** `TestSlowMarkEndsWithItsCauseAndGrowsIfPingsMissIt`. `TestKnownIssueResendsKeepAClusterWithLittleSpareCapacityOverloaded` shows what remains.
