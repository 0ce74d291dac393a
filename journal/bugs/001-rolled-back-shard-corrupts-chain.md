# Snapshots after a rollback lacked newly acknowledged writes

**Found by** an independent model that tested backups. It started all three replicas of a shard from older copies of their disks.
A later snapshot was COMPLETE and verified, but lacked 92 to 98 of 300 writes that were acknowledged after the rollback.

**Cause.** A chain was continued by Raft index alone. The rolled-back log reused the indexes up to the chain's end, so the new entries
there were never exported. If the log stayed shorter than the chain, every attempt failed instead.

**Fix.** A chain ends at an index and a term. Each member reports the last index of the recent terms of its log, and the coordinator
continues a chain, or adopts a merge, only if that entry is among them. Otherwise the shard gets a new base.

Comparing terms was not enough. Disks that are rolled back together pass each other's checks, and elected a leader in the term that the
lost history had used (3 both times in the test). A restarted replica that has had no leader now moves to the term of its start time before
an election. `models/backup/history.pml` finds both faults, and also rejects trusting a log whose relevant part is compacted.

A running hash of the entries was rejected by reading: it needs a new engine format, and the hash at every index that a cut may name.

**Cost.** A few bytes for each shard and cut. A leader that cannot show the entry uploads a base although nothing was lost. The first
election after all replicas of a shard have restarted can take one more round. Chains from 0.2.0 have no term until their next cut.

**Tests.** catalog `TestChainContinuesOnlyTheHistoryThatItHolds`; multiraft `TestDisksThatAreRolledBackTogetherReuseNoTerm`.
