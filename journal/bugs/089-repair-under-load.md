# A repair never finished while writes outran the log

**Found by** an independent model that tested storage. A damaged replica received and discarded its 600 MB state 13 times in 90 s.

**Cause.** A damaged replica keeps logging, so Raft declines the older state. The repair accepted it only while the local log still had its index.

**Fix.** A state that the log has passed is installed all the same. The replica stays damaged and halted, and asks for the changes since that state until the log continues it.
Release 0.2.0 already opens a damaged replica whose log does not continue its state, so no format changes. After a restart the repair begins again.
Changes converge only if they travel faster than the writes, so the third and later transfers of a chain are not paced, for returning replicas too.

**Cost.** The replica's older, damaged state is gone one transfer of changes before the repair ends. Unpaced transfers add latency.

**Tests.** `TestRepairContinuesFromAStateThatTheLogHasPassed`, `TestThirdTransferOfAChainIsNotPaced`.

## Halted replicas without a repair source grew the log

Their entries may be the last copy, and could move to a new segment only in one frame, because a record of entries discards all later ones.
Larger runs now move in parts, as `recordCopiedEntries`, and the originals stay in effect until the last part is durable. The record needs cluster version 3.
The cost is one rewrite of those entries for each turnover of the log.

**Tests.** `TestHaltedReplicasWithoutARepairSourceDoNotGrowTheLog`, `TestCopiedEntriesSurviveACrashAfterAnyFrameOrRemoval`.

## Still open: a link that live writes fill

A returning replica stays behind a link that cannot carry the writes to all followers. `TestKnownIssueReturningReplicaStaysBehindAFullLink`.

**Failed attempts.** A catch-up that had lasted for 15 s kept its guaranteed rate at any queueing delay; then it got twice the live rate after 5 s. Both passed on the scripted
link, which has one queue, with a bounded number of writes in progress. They were measured on three servers whose peer traffic shared 16 Mbit/s:

| Build | Runs with one shard and 0.8 to 3.2 MB of writes in progress that caught up within 100 s |
|---|---|
| Unchanged | 4 of 7 |
| Guaranteed rate after 15 s | 6 of 7, one of them with 432 `UNKNOWN` replies |
| Twice the rate after 5 s | 0 of 6 |

Each peer has its own TCP connection, and the congestion control divides the link whatever the leader offers. The extra data only queued, up to Raft's limit of 8 MiB.
So a fix has to refuse writes. It must also tell a full link from a slow follower or a distant quorum, for which no write may be refused. That was not built.
