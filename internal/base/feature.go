package base

// Feature is a set of commands, stored formats and peer messages that earlier releases cannot read
// or would apply differently. Its value is the lowest cluster version in which a node may write them.
type Feature ClusterVersion

// The features that need more than MinClusterVersion.
const (
	// FeatureTransactionChecksum is the sum in each shard header, the flag of counted attempts, the
	// total in manifests and the state PARTIAL.
	FeatureTransactionChecksum Feature = 4

	// FeatureReusedIDs is the redo step that replaces the record of an id's earlier use, and keeps that use in the checksum.
	FeatureReusedIDs Feature = 5

	// FeatureStatusProbes is the admin route that probes the nodes before it reports their health.
	FeatureStatusProbes Feature = 5

	// FeatureUncommittedIDs is the call that asks a survivor for the transactions after its commit index.
	FeatureUncommittedIDs Feature = 5

	// FeatureEvidenceStart is the time from which a shard has its evidence, in the answer to a query for attempts.
	FeatureEvidenceStart Feature = 5

	// FeatureFollowerQueries is the answer to a read's probe by followers, or by the transaction coordinator alone.
	FeatureFollowerQueries Feature = 4

	// FeatureCompactTransactions is the shard command of version 4, which can be compressed and stores votes in
	// pages.
	FeatureCompactTransactions Feature = 4

	// FeatureWatchOwners is the user in a watch, and the EXEC that is checked against that user's watches.
	FeatureWatchOwners Feature = 4

	// FeatureExecDigests is the digest that replaces the watches of an EXEC, its fence, and the watches that a restore keeps.
	FeatureExecDigests Feature = 5

	// FeatureStartClaims is the claim that a quorum of witnesses accepts before a process votes.
	FeatureStartClaims Feature = 4

	// FeatureLoadPlacement is the home of a shard in the topology, and the CPU use and the scans in a node's report.
	FeatureLoadPlacement Feature = 4

	// FeatureIncarnations is the claim of the cluster coordinator in the repository.
	FeatureIncarnations Feature = 4

	// FeatureWitnessRegisters is the storage of records, fences and notices in numbered objects alone.
	FeatureWitnessRegisters Feature = 4

	// FeatureTransactionStatus is the command TXNSTATUS on every node.
	FeatureTransactionStatus Feature = 4

	// FeatureExpiryGuards is the guard IFEXPIRESAT of a TXN.
	FeatureExpiryGuards Feature = 5

	// FeatureStartCheck is the wait of a restarted shard for the transaction checksum.
	FeatureStartCheck Feature = 5

	// FeatureParticipantLists is the compressed list of participants that the shards of a wide transaction keep in their evidence.
	FeatureParticipantLists Feature = 5

	// FeatureSettledTotal is the computation of the transaction checksum without a barrier.
	FeatureSettledTotal Feature = 5

	// FeatureCutTimes is the scheduled time in manifests, and the last verification in statements.
	FeatureCutTimes Feature = 4

	// FeatureRollbackTimes is the time of the last rollback of a shard in manifests.
	FeatureRollbackTimes Feature = 5

	// FeatureIdentityReports is the call that asks a node for the public keys of its age identities.
	FeatureIdentityReports Feature = 4

	// FeatureRestoredBases is the parent in manifests, and the upload of bases while a restore is staging.
	FeatureRestoredBases Feature = 4

	// FeatureLaterCheckpoints is the mark of a checkpoint from after the cut, in the answer to the shard query of a restore.
	FeatureLaterCheckpoints Feature = 5

	// FeatureRestoreSpace is the usable disk space in the answer to the shard query of a restore.
	FeatureRestoreSpace Feature = 4

	// FeatureRestoreChecks is the public keys in the request for a restore, the statement hash and the full check of a
	// checkpoint in the request to a staging node, the damaged objects in its answer, the kept generations, and the time at which a chain began.
	FeatureRestoreChecks Feature = 5

	// FeatureCheckpoints is the local checkpoints, their setting, and the databases that a restore clones from them.
	FeatureCheckpoints Feature = 4

	// FeatureLoggedTermEnds is the record of the Raft log that has the last index of each compacted term.
	FeatureLoggedTermEnds Feature = 5

	// FeatureRolledBackLogs is what an inventory says about the replicas of a disk that was accepted or forked.
	FeatureRolledBackLogs Feature = 5

	// FeatureCallerChecks is the refusal, in every handshake, of a caller that belongs to a copy of the cluster.
	FeatureCallerChecks Feature = 5

	// FeatureLaterMemberships is what a leader's report says about a Raft membership that is later than the topology.
	FeatureLaterMemberships Feature = 5

	// FeatureStandIns is the barrier's tag in Raft batches, and the barrier in which followers hold for a late leader.
	FeatureStandIns Feature = 6

	// FeatureFastCommit is the pending check of a COMPLETE snapshot, and the attempt that starts right after another.
	FeatureFastCommit Feature = 6

	// FeatureRelief is the delay that a node reports in its Raft batches, by which its replica sets take its leaderships.
	FeatureRelief Feature = 6

	// FeatureTimelines is the timeline id in the topology, handshakes, leases, manifests and data directories, and its register.
	FeatureTimelines Feature = 6

	// FeatureGuardOrder is the refusal of an IFGE or IFLE that follows an INCRBY of its key.
	FeatureGuardOrder Feature = 6

	// FeatureInitialRestore is the cluster that serves no client until its first restore has finished.
	FeatureInitialRestore Feature = 6

	// FeaturePackCache is the cache through which the nodes of a restore read small pieces.
	FeaturePackCache Feature = 6
)

// Supports reports whether the nodes of a cluster at version v may use feature.
func (v ClusterVersion) Supports(feature Feature) bool { return v >= ClusterVersion(feature) }
