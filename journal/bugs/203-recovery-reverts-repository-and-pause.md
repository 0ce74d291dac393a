# `shard recover` reverted a change of repository and ended a pause

**Found by** an independent model that tested the operator's tools.

**Symptom.** A survivor that had missed both recovered from the former repository, lost a snapshotted write, and accepted writes.

**Cause.** Neither change was recorded anywhere but in the system group.

**Fix.** The coordinator writes a notice with the topology version to the repository when the pause changes, and to the former repository
after a move. A recovery refuses if it has missed a move, and adopts a missed pause. A notice can only refuse or pause, so it need not be
verified.

At first no command waited for its notice, and that of a move was tried once. So a change that was acknowledged during an outage of the
repository was still lost, also one of keys or retention. Now notices wait in the system group until they are written. The commands apply their
change at once, but succeed only when the repository has it, or when every voter has logged it and no node is down. A node that is down counts,
because it may not know that it has lost its vote.

Otherwise they fail after 6 s, and say that the change applies and what would undo it. No fix can keep that change: the survivor and the
repository are then the same as in a run without it. Pausing after every recovery of the system group would stop clusters that nobody had paused.

An independent model then showed that a recovery read only the series with the newest cut, and so missed changes and restores after a fork. It now reads the catalog's
series too, and refuses if an unknown later series has an operator's change, until `--source-cluster` names the cluster's own.

**Cost.** Exit status 1 for an applied change while a node is down and the repository, or after a move the former one, cannot be written.

**Tests.** membership `TestRecoveryKeepsEveryAcknowledgedPause`, `TestRecoveryKeepsEveryAcknowledgedRetention`,
`TestRecoveryLearnsOfEveryAcknowledgedChangeOfRepository`, `TestRecoveryKeepsTheChangesOfASeriesWithoutACut`,
`TestRecoveryIsRefusedAfterARestoreInASeriesWithoutACut`, `TestChangesNeedNoRepositoryWhileEveryNodeRuns`.
