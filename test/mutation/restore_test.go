package mutation

// The simulator stops at the first failing seed, so a high seed count costs nothing.
var (
	restoreSimulations   = []string{"./internal/tooling/simulator", "-run", "TestPromisesHoldUnderFaults", "-seed-step", "8", "-seeds", "20000"}
	lifecycleSimulations = []string{"./internal/tooling/simulator", "-run", "TestPromisesHoldUnderFaults", "-first-seed", "2", "-seed-step", "4", "-seeds", "20000"}
)

func init() {
	add := func(name, file, original, replacement, expectedFailure string, testArguments []string) {
		mutants = append(mutants, mutant{name, "internal/" + file, original, replacement, testArguments})
		expectedFailures[name] = expectedFailure
	}
	for _, m := range []struct{ name, file, original, replacement, expectedFailure string }{
		{"fence", "backup/restore/phases.go", "Action: actionFence}", "Action: actionInspect}", "lacks the acknowledged keys|answered a request sent at"},
		{"key check of the fence", "backup/restore/phases.go", "if found.hasKeys && !operation.Request.Replace {", "if false {", "the empty cluster"},
		{"safety snapshot", "backup/restore/phases.go", "if operation.needsSafetySnapshot() || operation.needsSalvage() {", "if operation.needsSalvage() {", "the copy that restore"},
		{"wait for staging", "backup/restore/staging.go", "case response.IsDone:", "case true:", "P8|waited|P5"},
		{"hold on the restored snapshot", "backup/restore/phases.go", "return c.Snapshots.Hold(ctx, operation.SnapshotID, reason)", "return nil", "is deleted while restore"},
		{"release of the hold", "backup/restore/phases.go", "return c.Snapshots.ReleaseHold(ctx, operation.SnapshotID, reason)", "return nil", "remain after all restores"},
		{"omission of a replaced node", "backup/restore/phases.go", "{ return c.term.GetTopology().GetNode(node) == nil }", "{ return false }", "has left the cluster"},
		{"generation above the snapshot's", "backup/restore/requests.go", "max(current.Generation, manifest.Generation)+1", "current.Generation+1", "went live during restore"},
		{"new generation after a failure", "backup/restore/start.go", "max(layout.Generation, change.LastGeneration+1, change.notice.AbandonedGeneration+1)", "max(layout.Generation, 1)", "P5|P8|waited"},
		{"stored delays of staging", "backup/restore/staging.go", "err = c.storeDelays(request.OperationID, node, delays)", "", "although a staging node is down"},
		{"check for a cancellation", "backup/restore/state.go", "|| running.State != previous {", "{", "from ROLLING_BACK to"},
		{"unfence after a failure", "backup/restore/core.go", "notice.UnfenceEpoch != 0 {", "false {", "every fence to be removed"},
		{"erasure of staged shards", "backup/restore/stager.go", "if published.AbandonedGeneration <= current.Generation {", "if true {", "shards to be erased"},
		{"fence epoch", "shard/kv/fence.go", "(epoch == m.records.header.FenceEpoch && !m.records.header.IsFenced)", "false", "every fence to be removed"},
	} {
		add(m.name, m.file, m.original, m.replacement, m.expectedFailure, restoreSimulations)
	}
	// Only about one seed in 20,000 restarts a source between its selection and its export.
	add("applied index of a salvage source", "backup/restore/salvage.go", "if index < 0 {", "if true {", "the exported index = 2",
		[]string{"./internal/backup/restore", "-run", "TestRestartedSalvageSource"})
	for _, m := range []struct{ name, file, original, replacement, expectedFailure string }{
		{"count of missed snapshots", "backup/catalog/schedule.go", "q.catalog.Schedule.MissedCount += count", "", "misses, expected"},
	} {
		add(m.name, m.file, m.original, m.replacement, m.expectedFailure, lifecycleSimulations)
	}
}
