# A copy of disks of release 0.2.0 merged with production

**Found by** the model that fixed bug 509, with the real binary of 0.2.0. A copy rehearsed the upgrade, with one or two servers at addresses of dead nodes. It returned production's values, took over its writes, and three or four of its five nodes were quarantined.

**Cause.** The handshake carried the caller's address only from cluster version 3 on, and a caller without one was not checked. Release 0.2.0 also stores no `--join` list to compare with.

**Fix.** The address is sent at every cluster version; release 0.2.0 ignores it. A possible copy accepts a caller without an address only if that node runs an earlier release at its known address.
Copied files without a stored list relocate if any seed is unknown. The first attempt checked only calls by node id, and failed, because a restarting node of 0.2.0 claims its address at its seeds.

**Cost.** If a cluster starts at new addresses before `upgrade finalize`, a node that runs 0.2.0 may afterwards be unable to move, or to return from before that start, until it is upgraded.

**Open.** A volume clone at a former address has no sign of a copy and no stored list. It equals a node that is upgraded with obsolete seeds, which must rejoin. So do copied files whose seeds all have former addresses.
A node of 0.2.0 that returns to an address which the copy has used also accepts the copy's calls.

**Test.** cluster `TestCopyAcceptsAnEarlierReleaseOnlyFromNodesThatRunOne`, `TestServerThatMayBelongToACopyIsRelocating`, `TestKnownIssueVolumeCloneOfRelease02AtAFormerAddressIsNotRelocating`.
