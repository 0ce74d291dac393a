package mutation

// The simulator stops at the first failing seed, so a high seed count costs nothing.
var (
	restoreSimulations   = []string{"./internal/simulator", "-run", "TestPromisesHoldUnderFaults", "-seed-step", "8", "-seeds", "20000"}
	lifecycleSimulations = []string{"./internal/simulator", "-run", "TestPromisesHoldUnderFaults", "-first-seed", "2", "-seed-step", "4", "-seeds", "20000"}
)

func init() {
	add := func(name, file, original, replacement, expectedFailure string, testArguments []string) {
		mutants = append(mutants, mutant{name, "internal/" + file, original, replacement, testArguments})
		expectedFailures[name] = expectedFailure
	}
	for _, m := range []struct{ name, file, original, replacement, expectedFailure string }{
		{"fence", "restore/phases.go", "Action: actionFence}", "Action: actionInspect}", "lacks the acknowledged keys|answered a request sent at"},
		{"key check of the fence", "restore/phases.go", "if found.hasKeys && !operation.Request.Replace {", "if false {", "the empty cluster"},
		{"safety snapshot", "restore/phases.go", "if operation.needsSafetySnapshot() || operation.needsSalvage() {", "if operation.needsSalvage() {", "the copy that restore"},
		{"wait for staging", "restore/phases.go", "case response.IsDone:", "case true:", "P8|waited|P5"},
		{"hold on the restored snapshot", "restore/phases.go", "return c.Snapshots.Hold(ctx, operation.SnapshotID, reason)", "return nil", "is deleted while restore"},
		{"release of the hold", "restore/phases.go", "return c.Snapshots.ReleaseHold(ctx, operation.SnapshotID, reason)", "return nil", "remain after all restores"},
		{"omission of a replaced node", "restore/phases.go", "{ return c.term.GetTopology().GetNode(node) == nil }", "{ return false }", "has left the cluster"},
		{"generation above the snapshot's", "restore/requests.go", "max(current.Generation, manifest.Generation)+1", "current.Generation+1", "went live during restore"},
		{"new generation after a failure", "restore/requests.go", "max(planned.Layout.Generation, state.LastGeneration+1)", "planned.Layout.Generation", "P5|P8|waited"},
		{"check for a cancellation", "restore/state.go", "|| running.State != previous {", "{", "from ROLLING_BACK to"},
		{"unfence after a failure", "restore/core.go", "notice.UnfenceEpoch != 0 {", "false {", "every fence to be removed"},
		{"erasure of staged shards", "restore/stager.go", "if published.AbandonedGeneration <= current.Generation {", "if true {", "shards to be erased"},
		{"fence epoch", "kv/machine.go", "(epoch == m.header.FenceEpoch && !m.header.IsFenced)", "false", "every fence to be removed"},
		{"applied index of a salvage source", "restore/salvage.go", "if index < 0 {", "if true {", "the copy that restore"},
	} {
		add(m.name, m.file, m.original, m.replacement, m.expectedFailure, restoreSimulations)
	}
	for _, m := range []struct{ name, file, original, replacement, expectedFailure string }{
		{"hold check of a deletion", "catalog/cleanup.go", "m.catalog.IsHeld); index >= 0", "m.catalog.IsHeld); index >= len(ids)", "although it has a hold"},
		{"last snapshots of retention", "catalog/retention.go", "len(cutTimes)-index <= r.KeepLast", "len(cutTimes)-index < r.KeepLast", "expires with"},
		{"count of missed snapshots", "catalog/schedule.go", "m.catalog.Schedule.MissedCount += count", "", "misses, expected"},
		{"exclusion of a damaged base", "catalog/cleanup.go", "if id == m.catalog.BaseID {\n\t\tm.catalog.BaseID, m.isBaseDamaged", "if false {\n\t\tm.catalog.BaseID, m.isBaseDamaged", "the scrub found corrupt"},
		{"wait for a snapshot on a damaged base", "catalog/damage.go", "if len(isHandled) == handledCount {", "if len(isHandled) >= handledCount {", "the scrub found corrupt"},
		{"new listing after a deletion", "catalog/damage.go", "isHandled[number] = true", "if err == nil {\n\t\t\t\tisHandled[number] = true\n\t\t\t}", "the scrub found corrupt"},
	} {
		add(m.name, m.file, m.original, m.replacement, m.expectedFailure, lifecycleSimulations)
	}
}
