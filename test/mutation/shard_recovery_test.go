package mutation

func init() {
	replayTest := []string{"./internal/backup/recovery", "-run", "TestReplayAppliesEveryUnreportedTransactionOnce"}
	redoTests := []string{"./internal/backup/recovery", "-run", "Redo"}
	mutants = append(mutants,
		mutant{"silence of a participant that awaits its redo", "internal/shard/txn/roles.go", "r.network.isRedoPending(received.group)", "false", redoTests},
		mutant{"silence of a home that awaits its redo", "internal/shard/txn/recovery.go", " || c.isRedoPending(home)", "", redoTests},
		mutant{"expiry of old grants", "internal/shard/txn/pending_redo.go", "|| !job.mayCommit()", "|| true", redoTests},
		mutant{"order of redone writes", "internal/backup/recovery/redo_order.go", "earlier.computeRank()+1", "earlier.rank*0", redoTests},
		mutant{"search of re-formed shards", "internal/backup/recovery/suspects.go", "Shards: report.listShardIDs(), ", "", replayTest},
		mutant{"search of attempts that commit after a recovery", "internal/backup/recovery/suspects.go", "slices.Sorted(maps.Keys(attempts))", "nil", replayTest},
		mutant{"votes on attempts of a healthy home", "internal/backup/recovery/evidence.go", "return storedVotes[sequence]", "return false", replayTest},
		mutant{"second collection of lost grants", "internal/shard/txn/timeouts.go", "|| c.mayHaveLostAllGrants(job)", "", replayTest},
		mutant{"delay of cuts during a recovery", "internal/backup/catalog/attempt.go", "	if r.cluster.IsRecovering {", "	if r.cluster.IsRecovering = false; false {",
			[]string{"./internal/backup/catalog", "-run", "TestNoCutIsTakenUntilARecoveryIsFinal"}},
		mutant{"check of both voter sets in a recovery", "internal/cluster/reform/recovery_plan.go", "|| lacksMajority(outgoing)", "",
			[]string{"./internal/cluster/reform", "-run", "TestRecoveryNeedsAMajorityInBothVoterSets"}},
	)
}
