# 2841: An acceptance stayed below the fence of a recovery

**Found by** an independent model that tested the operator's tools. Release 0.3.0 has it.

**Symptom.** Copies of two of three disks predated a `shard recover` on the third node, whose copy was missing. After `node accept-disk`, every key got `CLUSTERDOWN`, and a second acceptance did not help.

**Cause.** An acceptance continues 65,536 versions above the clock in milliseconds, and assumed that this exceeds every fence. After a restart that raised its terms to the clock, a recovery
continues 1,048,576 above it. For about 16 minutes, the repository therefore kept the recovery's fence, and dropped that of the acceptance, so that a silent survivor was not fenced either.
The accepted cluster also refused to leave the scope while the last coordinator of the recovered one was listed as down, and so took no backup.

**Fix.** If the fence in the repository is ahead of the clock, the fence of an acceptance and its first topology continue above it.
A cluster whose version exceeds those of the recovered one may leave the scope. No format changes.

**Cost.** An acceptance reads the fence up to three more times.

**Tests.** identity `TestAcceptanceSupersedesARecoveryFenceThatIsAheadOfTheClock` and `TestAbandonmentSupersedesARecoveryFenceThatIsAheadOfTheClock`;
incarnation `TestOnlyAVersionAboveTheRecoveredClusterGivesUpItsRecovery`.
