# A paused peer confirmed an old volume

**Found by** an independent model that tested storage. 20 of 20 keys had the value from before an acknowledged write.

**Cause.** Any peer that was in contact at the end of the disk's log could confirm it, although that peer had missed the node's next run.

**Fix.** A node keeps a record in the repository: start number, log sequence, and whether it stopped. If a peer is silent, it starts only after it has read that record and written the new start. The start number is stored locally first, so a crash never leaves the record ahead of an intact disk. An unmounted directory does not count as "no record". `models/backup/witness.pml` has the protocol and four mutants.

The record also holds the sequences that its node has seen, and a starting node reads those of its peers. So a node that could not reach the repository is exposed by a peer that could.

What remains ([proof](../disk-and-cluster-identity.md#what-no-rule-can-decide)): after the volume was saved, neither the confirming peer nor the repository received anything from or about the node, and all other peers are unreachable. The disk, the peer and the repository are then in exactly the states of a power loss at the instant of the snapshot, after which a bare majority must serve. Closing it needs a write to all peers or to the repository before each acknowledgement, so one dead node and a repository outage would stop a shard.

**Cost.** A node that restarts while a peer is silent waits if the repository cannot be read and written. Peers of an absent node write one small object every 2 s. A start lists and reads one object for each peer. It needs cluster version 3.

**Test.** membership `TestRolledBackVolumeIsNotConfirmedByAPeerThatMissedItsRun`, `TestRecordOfASilentPeerExposesARolledBackVolume`, `TestBareMajorityWaitsForAnUnmountedRepository`.
