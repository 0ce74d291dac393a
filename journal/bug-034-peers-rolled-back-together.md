# Peers that were rolled back together served old values

**Found by** a model that reviewed the journal. Two of three nodes on old volumes confirmed each other. So did a peer that died just after the snapshot.

**Cause.** The only evidence was on the disks that were rolled back.

**Fix.** The record of bug 33 is also written when a peer is lost, and every 2 s while it is absent. A disk behind its record waits for all peers, and for the operator if one of them was restored too. If every witness was restored, the cluster is starting from copies of all disks, which is promised to work.

What remains: all replicas return to volumes from after their last records, and no node that saw them later answers. That again equals a power loss at the snapshot. Periodic records in a healthy cluster would shorten this window but not close it, and were left out because of their permanent load on the repository.

**Cost.** That of bug 33. Volumes of all nodes need `node accept-disk` if only some nodes wrote a record after the snapshots.

**Test.** membership `TestPeersThatAreRolledBackTogetherDoNotServe`.
