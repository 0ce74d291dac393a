# 2671: Beside a lost node, a shard did not continue from its latest copy

**Found by** an independent model that tested the core. Release 0.3.0 has it.

**Symptom.** After a rollback of all disks but that of a lost node, the two earlier replicas of a shard elected a leader. The node of the latest copy exited as diverged (2 of 2 runs).

**Cause.** Beside a silent peer, an accepted disk asked the other copies for their committed entries only if one of them had seen a later log sequence of it.
The disk that was copied last has no such witness, although its replica can lag.

**Fix.** Every disk that is accepted while it is behind requires the entries of the copies that answer, and declares itself a copy to them.
Silent peers now decide only which sequences it abandons, so one that returns with a later disk still finds out that its writes were lost.

**Cost.** Such a replica does not campaign while the node of a later copy is down. As before, another `node accept-disk` ends that wait.

**Test.** membership `TestShardContinuesFromItsLatestCopyBesideALostNode`.
