package mutation

func init() {
	const kv = "internal/shard/kv/"
	mutants = append(mutants,
		mutant{"cut keeps a due key that a later write uses", kv + "value_table.go", "t.cutClock.Load().noteLiveExpiry(t.earliestLiveExpiry)", "", machineTests},
		mutant{"cut keeps a due key that a later read returns", kv + "view.go", "view.clockMillis, view.cutClock = header.ClockMillis, o.clock", "view.clockMillis = header.ClockMillis", machineTests},
		mutant{"id is looked up in the sstables", "internal/storage/batch_hints.go", "(!isStored ||", "(true || !isStored ||", []string{"./internal/storage", "-run", "TestIDIsNeverAbsent"}},
	)
}
