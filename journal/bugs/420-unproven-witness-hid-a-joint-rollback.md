# A quarantined or uninformed witness hid a joint rollback

**Found by** the model that listed all cases for [the rules](../disk-and-cluster-identity.md), by reading. It was not reproduced on real processes.

**Cause.** A quarantined witness counted as restored, so two rolled-back peers took it for a start from copies of all disks. And a node that could not read its record answered as intact after 15 s, although its peer was known to be behind.

**Fix.** A quarantined witness proves no start from copies. A node waits for the repository without a timeout while a peer is behind its record.

**Cost.** Copies of all disks need `node accept-disk` if one is older than the others and the cluster has run since.

**Test.** rollback `TestDiskIsUsedOnlyIfNoWriteCanBeLost`.
