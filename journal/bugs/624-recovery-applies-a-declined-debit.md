# `shard recover` applied a debit that had been declined

**Found by** an independent model that tested the operator's tools.

**Symptom.** An account of 100 ended at -100. A cut-off leader had logged one guarded debit. Its successor had committed another and declined the resend of the first. The recovery applied both.

**Cause.** A survivor took its whole log as committed, even if the cluster knew of a later leader.

**Fix (partial).** The recovery records the highest term in which the shard had a leader, from the topology and from the attempts that other shards have seen. A survivor that led an earlier term discards its uncommitted entries, except for those in a cut.
Its successor may have committed the first of them. Those are then lost like the successor's own writes, and are after `complete_until`.

The first version could choose a follower with the same log among five replicas, as a model that tested it found. The plan now prefers the former leader (`TestRecoveryPrefersTheProposerOfEqualLogs`).

**What stays open.** A node logs its commit index only with later entries. After a restart, its last acknowledged write therefore looks like an entry that never committed, and so does that of a follower whose leader is lost too. Discarding it would erase the last copy
of an acknowledged write after an ordinary crash, so such a survivor keeps its whole log (`TestKnownIssueRecoveryKeepsTheUncommittedEntriesOfARestartedLeader`).

A build that also discarded after a restart was tried. It no longer shows the known issue, but it erased a write that the survivor had acknowledged 0 s, 1 s or 1 minute before its crash.
In those runs and in one where the entry reached no other node, the survivor's log was the same: last index 4, commit index 3. No rule that reads only the survivor can be right in both.

| Change of the protocol | Why it was not made |
|---|---|
| Sync the commit index before each reply | It adds a second sync to the latency of every write, and does nothing for a follower or for existing logs. |
| Sync it in the background | A crash before that sync still erases the last copy of an acknowledged write, and under load every crash is one. |

**Test.** `TestRecoveryDiscardsOnlyTheUncommittedEntriesOfADeposedLeader`.
