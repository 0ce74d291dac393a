# Backups waited 78 s after the processes of 0.2.1 had crashed

**Found by** the upgrade test of a crashed 0.2.1, which had 12 s of its timeout left. A regression of [bug 2005](2005-clone-beside-a-coordinator-of-0.2.1.md).

**Symptom.** After all nodes of 0.2.1 were killed and started with this release, backups, restores and `pause-writes` waited 78 s.

**Cause.** Every such start observed the repository for a running original, even if the directory was provably the original.

**Fix.** Release 0.2.1 stores the boot id, the device with its sequence number, the inode and the birth time of its directory in `last-run`. No copy or volume clone shares them.
If they match, the directory's lock proves that the process has ended, and the node skips the observation.

**Tests.** upgrade `TestBackupsContinueWithoutAnObservationAfterProcessesOf021Crash`; rollback `TestOnlyTheDirectoryOfALegacyProcessProvesItsEnd`.
`TestClusterKilledUnderLoadUpgrades/0.2.1` now gives its extracted directories their own ids, as it already did for `origin`, and takes 37 s instead of 108 s.

**Limits and alternatives.** After a restart of the machines the wait stays. The disks then equal a clone's, and an idle 0.2.1 shows itself only once a minute: by a recovery point, or by replacing a foreign record.
Delaying only deletions would let each clone append a recovery point to its original's series, which the original would then leave. The age of the disk's state could end the wait
after a long outage, but 0.2.1 stores no time in its log, and file times can lag by a day with `lazytime`.
