# One failure detector

## Problem

Eight mechanisms judged whether a peer works, each with its own state. Some took a saturated node for a faulty one, and its leaderships then saturated its followers.

| Mechanism | Evidence | Now |
|---|---|---|
| Raft's peer timeout | Batches, and data on any lane | `FailureDetector.IsDown` |
| Raft's check for one-way partitions | TCP acknowledgements | The same |
| The pings of a waiting transaction | Silence on its lane | The detector's verdict "suspected" |
| The transport's list of failed exchanges | Failed dials and calls | `FailureDetector.TakeSuspects` |
| The link prober | Direct and relayed pings of those suspects | Kept |
| The coordinator's probe after a failed gossip poll | The same pings | Kept |
| Slow marks | Aborted snapshots, round trips, and the coordinator's own congestion | Kept, with the nodes' reports of saturation in place of that congestion |
| The congestion control of transactions | Repeated suspicions | Part of the admission control |

## Decision

`transport.FailureDetector` holds one node's opinion, and counts only silence. The timeouts are those of the mechanisms that it replaces. The verdicts of the cluster stay
in `health`, because they need a second opinion: a node cannot tell a dead link from a dead peer.

| Option | Outcome |
|---|---|
| One timeout for all verdicts | Rejected. A request must stop waiting within 200 ms, and an election after so short a silence would follow each lost packet. |
| A timeout that adapts to the observed delays | Rejected. It grows under overload, and failover would be slowest when it matters most. |
| Suspect a node only if all its lanes are silent | Rejected. Raft's heartbeats are further apart than a suspicion takes, so the verdict would depend on their phase. |
| Never mark a saturated node as slow | Rejected. A node that is slow by itself is saturated too, and would stop all snapshots. |
| **Mark it only if its successors have room,** if every ping is late, or if it alone keeps being blamed | Kept. It replaces a fixed 45 s between marks. |

The rejected options were not built.

## Figures

`go run ./benchmarks failures/failover` on four shared cores, alternating 5d2dd29 and 7b902cd three times, with a member and the coordinator as the faulty node:

| Failover, ms: median and range | Before | After |
|---|---|---|
| Killed | 55 (41 to 82) | 47 (32 to 81) |
| Frozen | 919 (891 to 1,162) | 934 (850 to 1,019) |
| Cut off | 900 (821 to 981) | 916 (881 to 1,028) |

With the admission control, 25 s at three times the peak caused no election in `overload/three-times-peak`, `three-times-peak-merchant` or `immediate-resends`, one run each
on the same cores. The rule for slow marks was not measured by itself, nor with the disk or the network as the limit.
