# Peers that were rolled back together served old values

**Found by** a model that reviewed the journal. Two of three nodes on old volumes confirmed each other. So did a peer that died just after the snapshot.

**Cause.** The only evidence was on the disks that were rolled back.

**Fix.** The record of bug 33 is also written when a peer is lost, and every 2 s while it is absent. A disk behind its record waits for all peers, and for the operator if one of them was restored too. If every witness was restored, the cluster is starting from copies of all disks, which is promised to work.

A healthy cluster writes a record every 2 minutes. Without those, volumes of any age confirmed each other if no node had restarted since.
Another independent model then found that copies of all disks waited for ever if the original wrote those records between the starts of two copies. So a waiting node reads its record again when it finds a peer behind.

What remains: all replicas return to volumes from after their last records, and no node that saw them later answers. That again equals a power loss at the snapshot.
So does an older joint rollback while the repository is unavailable: the nodes then have no evidence but their disks, and a whole cluster is promised to restart during such an outage.

**Cost.** That of bug 33, and one small object and one deletion from each node every 2 minutes. Volumes of all nodes need `node accept-disk` if only some nodes wrote a record after the snapshots.
A start from volumes of a cluster that has run on for 2 minutes needs all peers, not a majority.

**Test.** membership `TestPeersThatAreRolledBackTogetherDoNotServe`, `TestPeriodicRecordsExposeOldVolumesOfAHealthyCluster`, `TestCopiesServeAlthoughTheOriginalWritesRecordsDuringTheirStart`.
