package mutation

func init() {
	const kv, record, barrier = "internal/shard/kv/", "internal/shard/record/", "internal/backup/barrier/"
	restoreSeeds := []string{"./internal/tooling/simulator", "-run", "TestPromisesHoldUnderFaults", "-seed-step", "8", "-seeds", "450"}
	simulated := []mutant{
		{"term of a direct write", kv + "votes.go", "m.records.countPart(c.action.Key)", "", ledgerTests},
		{"stored sum", kv + "machine.go", "m.records.storeSum()", "", ledgerTests},
		{"correction for an intent", record + "cut_checksum.go", "sum += terms.pendingSum", "", ledgerTests},
		{"correction for a staged record", record + "cut_checksum.go", "sum -= terms.appliedSum", "", ledgerTests},
		{"single count of a member's sum", barrier + "checksum.go", "member.hasSum = true", "", ledgerTests},
		{"flag of counted attempts", "internal/shard/txn/checksum.go", "c.lastSequence |= record.CountedFlag", "", restoreSeeds},
		{"total of a restored cut", "internal/backup/restore/checksum.go", "record.ComputeShare(*r.TransactionChecksum,", "record.ComputeShare(0,", restoreSeeds},
		{"cycle of the shares", record + "checksum.go", "int(shard)%shardCount+1", "int(shard)+1", restoreSeeds},
	}
	for _, m := range simulated {
		expectedFailures[m.name] = "the transaction checksum"
	}
	mutants = append(append(mutants, simulated...),
		mutant{"state pin until the last sum", barrier + "member_export.go", "if len(poll.Leaders) == 0 {", "if n.sum != nil {", barrierTests},
		mutant{"query for the grants of a staged record", record + "cut_checksum.go", "return !vote.IsGranted", "return false",
			[]string{"./internal/repository/contents", "-run", "TransactionChecksum"}},
		mutant{"term of a reverted part", kv + "redo.go", "m.records.uncountPart(key)", "", []string{"./internal/shard/kv", "-run", "RedoCounts"}},
	)
}
