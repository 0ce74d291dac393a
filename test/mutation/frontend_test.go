package mutation

func init() {
	selectTests := func(pattern string) []string { return []string{"./internal/server/frontend", "-run", pattern} }
	mutants = append(mutants,
		mutant{"order behind a deferred call", "internal/server/frontend/order.go", "if run.isLastDeferred {", "if false {", selectTests("RandomPipeline")},
		mutant{"late recording of plain writes", "internal/server/frontend/order.go", "range t.listUnfinishedWrites(finishedSequence) {", "range t.unrecordedWrites[:0] {", selectTests("RandomPipeline")},
		mutant{"reservation of logged replies", "internal/server/frontend/submitter.go", "if call.valueCount > 0 && !call.isPlainRead() {", "if false {", selectTests("PipelinedLargeValues")},
	)
}
