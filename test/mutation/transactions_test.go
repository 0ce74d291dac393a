package mutation

var machineTests = []string{"./internal/shard/kv"}

var pipelineTests = []string{"./internal/shard/txn"}

func init() {
	mutants = append(mutants,
		mutant{"granted guard constrains later debits", "internal/shard/kv/escrow.go", "< holder.Minimum {", "< holder.Minimum && false {", machineTests},
		mutant{"abort record bars the commit", "internal/shard/kv/intents.go", "(data == nil || proposed.Attempt.Compare(current.Attempt) > 0)", "true", machineTests},
		mutant{"sequence of the committed intent", "internal/shard/kv/intents.go", "pending.sequence == committedSequence", "committedSequence != 0", simulatorTests},
		mutant{"durable term of a leader", "internal/replication/multiraft/replica.go", "raftpb.MsgVoteResp && !message.Reject:", "raftpb.MsgVoteResp && false:", simulatorTests},
		mutant{"resolve before acknowledging", "internal/shard/txn/coordinator.go", "if len(job.parts) == 0 {", "if true {", simulatorTests},
		mutant{"decision waits for predecessors", "internal/shard/txn/coordinator.go", "case job.hasPredecessors():", "case false:", pipelineTests},
		mutant{"speculative failure is repeated", "internal/shard/txn/coordinator.go", "if source.isSpeculative {", "if false {", pipelineTests},
		mutant{"successors release for a waiter", "internal/shard/txn/speculation.go", "if isStalled && job.hasPredecessors() {", "if false {", pipelineTests},
		mutant{"single-shard guard follows waiters", "internal/shard/kv/escrow.go", "c.prepare.Mode == PrepareAndCommit &&", "false &&", pipelineTests},
	)
}
