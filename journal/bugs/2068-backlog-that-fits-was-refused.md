# A backlog that fitted was refused

**Found by** the test of bug 484, and confirmed by an independent model that tested storage.

**Symptom.** A nearly full node had missed 35 MiB and had 40 MiB free. After a peer was killed, reads and deletions failed for over 45 s.

**Cause.** States for a quorum could take only three quarters of the free space, so that a backlog which does not fit leaves room for deletions (bug 315).

**Fix.** The node sums the estimates of all states that quorums await. If they fit together, they may take all but 256 KiB. Otherwise the earlier limit applies.
Raising the limit for every backlog was rejected, because it brings back bug 315.

**Test.** `TestBacklogThatBarelyFitsCompletesAQuorum`.

**Cost.** After such a backlog, the node may lack the space for the compaction that follows a deletion.
