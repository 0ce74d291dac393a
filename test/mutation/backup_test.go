package mutation

var barrierTests = []string{"./internal/backup/barrier"}

func init() {
	mutants = append(mutants, []mutant{
		{"post-pin hold check", "internal/backup/barrier/member.go", "case !isHoldUnbroken:", "case false:", barrierTests},
		{"VALIDATE", "internal/backup/barrier/member.go", "stepValidating):\n\tcase err != nil:", "stepValidating):\n\tcase false:", barrierTests},
		{"own-term rule", "internal/backup/barrier/member.go", "if appliedTerms[index] != leadership.Term {", "if index < 0 {", barrierTests},
		{"member hold timer", "internal/backup/barrier/member.go", "n.deadline = now + n.holdTimeout", "n.deadline = now + time.Hour", barrierTests},
		{"hold window", "internal/backup/barrier/node.go", "n.windowStartTime+window-now)", "window)", barrierTests},
		{"coverage check", "internal/backup/barrier/coordinator_export.go", "if pieceCount != 1 {", "if pieceCount < 0 {", barrierTests},
		{"recurring sweeps", "internal/backup/catalog/cleanup.go", "if m.resweepInterval == 0 {", "if true {", simulatorTests},
		{"apply gate", "internal/backup/barrier/member.go", "n.step = stepHolding\n", "n.step = stepHolding\n\tn.actions = append(n.actions, OpenGate{})\n", simulatorTests},
	}...)
}
