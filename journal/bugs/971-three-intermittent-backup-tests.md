# Three backup tests failed on a busy machine

**Found by** a run of CI on a heavily loaded machine. The system behaved as documented in each case, so the tests were replaced.

## `TestRefusalsAndDryRunChangeNothing`

**Symptom.** A dry run succeeded after a bit of a pack was flipped.

**Cause.** The test damaged the largest pack in the repository. That belongs to a later recovery point if leaders have moved to one node
since the snapshot. With two nodes drained of leaders, the old test failed 2 of 2 times.

**Fix.** It damages the largest pack that the snapshot's manifest lists. With the same drains it passed 6 of 6 times.

## `TestDeletionFailsIfTheClusterLeavesItsSeries`

**Symptom.** The setup, `repository hold --force`, failed with "ends at statement 6, expected 5".

**Cause.** The cluster publishes a statement of expiry after `snapshot create` has returned. The command lost that race, and correctly wrote nothing.
With slow repository writes, the head was statement 6 after the snapshot, 7 after `snapshot prune`, and still 7 after 40 s.

**Fix.** The test runs `snapshot prune` first, which waits for that statement.

## `TestReplicaRemovedBetweenCutAndExport`

**Symptom.** The snapshot was FAILED.

**Cause.** The test blocks an export until its shard moves end. They took 50 s, in which three exports reached the stall timeout of 15 s. That is
the default limit of a request. The test also expected any retry to have the later writes, although a retry can be cut before them.
A delay of 52 s before the moves showed the first failure, and one of 20 s the second.

**Fix.** The test keeps the default limits on attempts, and permits no repository failure other than a stall that starts while the fault point is set.
A first version permitted later stalls too, which an independent model found in its review. Without a stall the snapshot must have exactly the
first 400 keys, as before. After one, the times of the last barrier give the key count. It passed with delays of 14, 20, 31 and 52 s.
