# A repair never finished while writes outran the log

**Found by** an independent model that tested storage. A damaged replica received and discarded its 600 MB state 13 times in 90 s.

**Cause.** A damaged replica keeps logging, so Raft declines the older state. The repair accepted it only while the local log still had its index.

**Fix.** A state that the log has passed is installed all the same. The replica stays damaged and halted, and asks for the changes since that state until the log continues it.
Release 0.2.0 already opens a damaged replica whose log does not continue its state, so no format changes. After a restart the repair begins again.
Changes converge only if they travel faster than the writes, so the third and later transfers of a chain are not paced, for returning replicas too.

**Cost.** The replica's older, damaged state is gone one transfer of changes before the repair ends. Unpaced transfers add latency.

**Tests.** `TestRepairContinuesFromAStateThatTheLogHasPassed`, `TestThirdTransferOfAChainIsNotPaced`.

**Still open.** Neither was attempted.
- Behind a link that live writes fill, a returning replica stays behind. A fix has to refuse writes; an unpaced catch-up is what [paced-catch-up.md](paced-catch-up.md) removed.
  `TestKnownIssueReturningReplicaStaysBehindAFullLink`.
- If no replica of a shard is intact, unapplied entries that exceed one frame keep the node's log from being truncated until `shard recover`. They may be the last copy,
  and the log can only move them as a whole. `TestKnownIssueHaltedReplicasWithoutARepairSourceGrowTheLog`.
