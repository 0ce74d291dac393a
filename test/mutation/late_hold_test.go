package mutation

func init() {
	const kv, txn = "internal/shard/kv/", "internal/shard/txn/"
	readTests := []string{"./internal/shard/kv", "-run", "LateHold|KeepsItsView|RepeatedRead"}
	probeTests := []string{"./internal/shard/txn", "-run", "LateLeader"}
	mutants = append(mutants,
		mutant{"second view of a plain read", kv + "stale_views.go", "request.read.epoch.holdCount == s.host.GetHoldCount()", "true", readTests},
		mutant{"order of a second view in its connection", kv + "stale_views.go", "request.Successors != nil", "false", readTests},
		mutant{"second view of a key with an intent", kv + "plain_reads.go", "len(batch.source.view.patches) > 0", "false", readTests},
		mutant{"second view of a listing", kv + "key_scan.go", "holdCount == s.host.GetHoldCount()", "holdCount <= s.host.GetHoldCount()", readTests},
		mutant{"second view of a read-only transaction", txn + "read_server.go", "finishCheck(isStale, err)", "finishCheck(isStale && false, err)", probeTests},
		mutant{"second search for a vote", txn + "participant.go", "holdCount == p.GetHoldCount()", "holdCount <= p.GetHoldCount()", probeTests},
		mutant{"second search for a staged record", txn + "recovery.go", "case lacksOnlyRecord &&", "case false && lacksOnlyRecord &&", probeTests},
	)
}
