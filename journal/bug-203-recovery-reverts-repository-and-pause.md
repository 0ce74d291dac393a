# `shard recover` reverted a change of repository and ended a pause

**Found by** an independent model that tested the operator's tools.

**Symptom.** A survivor that had missed both recovered from the former repository, lost a snapshotted write, and accepted writes.

**Cause.** Neither change was recorded anywhere but in the system group.

**Fix.** The coordinator writes a notice with the topology version to the repository when the pause changes, and to the former repository
after a move. A recovery refuses if it has missed a move, and adopts a missed pause. A notice can only refuse or pause, so it need not be
verified.

**Limit.** The commands do not wait for the notice, because they must work while the repository does not. A change that reached neither the
survivors nor the repository is still lost.

**Test.** `TestRecoveryIsRefusedIfItsSurvivorMissedAChangeOfRepository`, `TestRecoveryKeepsAWritePauseThatItsSurvivorMissed`.
