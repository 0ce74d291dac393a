# `shard recover` applied a debit that had been declined

**Found by** an independent model that tested the operator's tools.

**Symptom.** An account of 100 ended at -100. A cut-off leader had logged one guarded debit. Its successor had committed another and declined the resend of the first. The recovery applied both.

**Cause.** A survivor took its whole log as committed, even if the cluster knew of a later leader.

**Fix (partial).** The recovery records the highest term in which the shard had a leader, from the topology and from the attempts that other shards have seen. A survivor that led an earlier term discards its uncommitted entries, except for those in a cut.
Its successor may have committed the first of them. Those are then lost like the successor's own writes, and are after `complete_until`.

The first version could choose a follower with the same log among five replicas, as a model that tested it found. The plan now prefers the former leader (`TestRecoveryPrefersTheProposerOfEqualLogs`).

**What stays open.** A node logs its commit index only with later entries. After a restart, its last acknowledged write therefore looks like an entry that never committed, and so does that of a follower whose leader is lost too. Discarding it would erase the last copy
of an acknowledged write after an ordinary crash, so such a survivor keeps its whole log (`TestKnownIssueRecoveryKeepsTheUncommittedEntriesOfARestartedLeader`).

**Test.** `TestRecoveryDiscardsOnlyTheUncommittedEntriesOfADeposedLeader`.
