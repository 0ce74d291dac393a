# `pause-writes` reported success before `upgrade finalize` while a majority took writes

**Found by** a model that tested the limits of the fix of bug 602, on a cluster formed by 0.2.0. Two of five nodes were cut off. The command exited with 0, and said that they would learn of the pause from the repository. They then acknowledged 18 of 50 writes, as they do with 0.2.0 itself.

**Cause.** Below cluster version 3 a node needs no lease, and so never reads the pause from the repository. The command skipped all its checks.

**Fix.** The command exits with 1 and names the nodes, if those that have not confirmed hold the majority of a shard. The pause applies on all others.

**Cost.** It also exits with 1 if those nodes are stopped.

**Open.** Such nodes still take writes, and so does a majority that has missed a fork (bug 602). The former may run 0.2.0, which reads no pause. The latter equal the original of a clone, which the clone must not pause.

**Test.** cluster `TestPauseBeforeFinalizeFailsIfAMajorityHasNotConfirmedIt`; membership `TestKnownIssueMajorityThatMissedAMoveTakesWritesDuringAPause`.
