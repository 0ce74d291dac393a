# Nodes that joined after the copies outlived a rollback

**Found by** an independent model that tested recoveries.

**Symptom.** The later nodes acknowledged writes beside the accepted ones, which hung, panicked or exited as diverged.

**Cause.** A node took Raft messages from any id, and nothing stopped nodes that the accepted topology lacked.

**Fix.** Only a listed data directory, identified by its token, opens a lane or a stream. An accepted disk waits while a later node calls it or renews its record. If most voters are rolled back too, it tells such nodes that they are lost, and they exit with their data. Their quarantined state is kept. The first topology after a start from copies takes its version from the clock, so that it also exceeds that of an earlier start from the same copies.

**Tests.** membership `TestNodesThatJoinedAfterTheCopiesStopBeforeThoseServe`; identity `TestOnlyAListedDirectoryOpensALane`, `TestAcceptedDiskWaitsForALaterNodeThatOnlyReachesTheRepository`.

**Cost.** An accepted disk serves 2 to 7 s later if nodes joined after it. Voters sync the topology at each join.

**Limits and alternatives.** Dropping the messages alone leaves two later nodes the majority of a shard. A later node that is frozen during the acceptance can still serve between its first lease from the repository and its first poll.
