package mutation

func init() {
	for _, m := range []struct{ name, file, original, replacement, test string }{
		{"refusal of a later topology", "system/state_machine.go", "errors.Is(err, topology.ErrDeltaGap) ||", "errors.Is(err, topology.ErrDeltaGap) || err != nil ||", "LaterRelease"},
		{"failure domain of displacing nodes", "placement/planner.go", "return displacingCount > 1 &&", "return displacingCount > 9 &&", "WithoutTheirVolumes"},
		{"default size of an unreported shard", "health/observations.go", "usage.StoredBytes = reported[len(reported)/2]", "usage.StoredBytes = 0", "MissingReports"},
	} {
		mutants = append(mutants, mutant{m.name, "internal/cluster/" + m.file, m.original, m.replacement, []string{"./internal/cluster/system", "./internal/cluster/membership", "-run", m.test}})
	}
}
