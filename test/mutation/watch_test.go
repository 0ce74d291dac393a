package mutation

func init() {
	selectTests := func(pattern string) []string { return []string{"./internal/shard/kv", "-run", pattern} }
	mutants = append(mutants,
		mutant{"refusal beside an open watch", "internal/shard/kv/resent_exec.go", "case isRepeated, isFenced, check.hasOpenWatch:", "case isRepeated, isFenced:", selectTests("WithoutItsWatch")},
		mutant{"digest of a watched EXEC", "internal/shard/kv/resent_exec.go", "record.ExecDigest{IsWatched: true, IsApplied: state == watchExecuted}", "record.ExecDigest{}", selectTests("AtMostOnce")},
		mutant{"fence of a refused EXEC", "internal/shard/kv/resent_exec.go", "if check.fenceSequence > stored.FenceSequence {", "if false {", selectTests("AtMostOnce")},
		mutant{"watches across a restore", "internal/shard/kv/replaced_watches.go", "if local.estimateTimeMillis() >= summary.EndMillis {", "if true {", selectTests("RestoreKeepsWatches")},
		mutant{"forwarding of the end of a watch", "internal/shard/kv/watch_end.go", "} else if s.config.ForwardWatchEnd != nil {", "} else if false {", selectTests("AtMostOnce")},
	)
}
