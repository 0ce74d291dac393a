# A copy of disks of release 0.2.0 merged with production

**Found by** the model that fixed bug 509, with the real binary of 0.2.0. A copy rehearsed the upgrade, with one or two servers at addresses of dead nodes. It returned production's values, took over its writes, and three or four of its five nodes were quarantined.

**Cause.** The handshake carried the caller's address only from cluster version 3 on, and a caller without one was not checked. Release 0.2.0 also stores no `--join` list to compare with.

**Fix.** The address is sent at every cluster version; release 0.2.0 ignores it. Copied files without a stored list relocate if any seed is unknown. That keeps a copy of files apart from a production that runs this release.

**Cost.** Restored files of 0.2.0 with an obsolete seed need a running seed.

**Open.** A production that still runs 0.2.0 merges with such a copy. An attempt made a possible copy refuse callers without an address, unless that node ran 0.2.0 at its known address. It kept the two apart, and was undone:
another independent model showed that a power loss during the upgrade, with an edited `--join`, then split the cluster, after which `shard recover` lost writes. An unmoved node of 0.2.0 sends the same messages in both cases.

A volume clone at a former address has no sign of a copy and no stored list. It equals a node that is upgraded with obsolete seeds, which must rejoin. So do copied files whose seeds all have former addresses.

**Test.** cluster `TestServerThatMayBelongToACopyIsRelocating`, `TestKnownIssueCopyAcceptsCallsOfAnOriginalThatRunsRelease02`, `TestKnownIssueVolumeCloneOfRelease02AtAFormerAddressIsNotRelocating`.
