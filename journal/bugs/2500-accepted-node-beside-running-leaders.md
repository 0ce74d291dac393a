# 2500: A node that was accepted beside running leaders panicked, and could lose their writes

**Found by** an independent model that tested the fixes of copies and rollbacks. A regression of the attempt at [bug 2313](2313-last-replicas-quarantine-themselves.md); no release has it.

**Symptom.** All replicas of one shard were rolled back and accepted while other nodes ran.

- After a restore or a move since the copy, a node panicked at every start with `tocommit(3) is out of range` (5 of 5 runs).
- A killed peer that returned after the acceptance lost its last acknowledged writes, instead of exiting as diverged (3 of 3).
- The wait itself failed if a move of the shard had begun (4 of 4), or during an outage of the repository (3 of 5).

**Cause.** Raft assumes that a voter remembers its acknowledgements and votes. The attempt let one rejoin without them, and made up for that with a new term and a required entry.
A replica that the disk lacks is created empty after the acceptance. Raft drops the `MsgAppResp` that raises its term, because it knows no sender, and it has no required entry.

**Failed attempt.** With `raft.LocalAppendThread` as the sender, an empty replica caught up in a scripted cluster. With the leader down, it elected a peer that had none of ten committed writes.
Required entries for groups that the disk does not know would need a new peer message, and would still be missing if the leader is silent during the acceptance.

**Fix.** The attempt at bug 2313 is undone: the objection of an intact witness quarantines the disk again, so it cannot be accepted.

**Test.** membership `TestKnownIssueRolledBackSoleReplicaIsQuarantined` shows the quarantine.

**Cost.** Bug 2313 is open again.
