package mutation

var (
	machineTests  = []string{"./internal/shard/kv"}
	pipelineTests = []string{"./internal/shard/txn"}
	ledgerTests   = []string{"./internal/tooling/simulator", "-run", "TestTransfersAreWholeAtEveryInstant"}
)

func init() {
	const kv, txn = "internal/shard/kv/", "internal/shard/txn/"
	mutants = append(mutants,
		mutant{"granted guard constrains later debits", kv + "escrow.go", "!keyLock.keepsBounds(low+effect.Debit, high+effect.Credit)", "false", machineTests},
		mutant{"watermark bars a late duplicate", kv + "vote_table.go", "; key.Sequence < watermark {", "; false {", ledgerTests},
		mutant{"staging only in the term of the attempt", kv + "id_table.go", "case t.exec.term != action.Key.Term:", "case false:", machineTests},
		mutant{"vote counts once applied", kv + "replica.go", "existing.index <= appliedIndex", "existing.index <= appliedIndex+1", machineTests},
		mutant{"read probes an inherited intent", kv + "visibility.go", "granted.term < selection.Term:", "selection.session != nil:", ledgerTests},
		mutant{"read probes an intent before a later commit", kv + "visibility.go", "|| granted.index <= keyLock.lastCommitIndex", "", machineTests},
		mutant{"probe queries the votes of a parallel attempt", txn + "recovery.go", "(!job.mayCommit() || job.hasAllGrants())", "(!job.mayCommit() || !job.schedule.hasDirectWrite())", pipelineTests},
		mutant{"probe after a barrier queries the votes", txn + "recovery.go", "isOnlyDecider && received.flags&flagOutsideCuts != 0", "isOnlyDecider", pipelineTests},
		mutant{"probe queries a direct write", txn + "recovery.go", "job.key.Term && !job.schedule.hasDirectWrite()", "job.key.Term", pipelineTests},
		mutant{"probe needs a quorum of followers", txn + "follower_query.go", ">= received.result.Number", ">= 1", pipelineTests},
		mutant{"follower searches its log for the vote", txn + "follower_query.go", "tail.Commands", "nil", pipelineTests},
		mutant{"key under an intent does not expire", kv + "view.go", "value.ExpiresAtMillis > applied.clockMillis", "false", machineTests},
		mutant{"durable term of a leader", "internal/replication/multiraft/replica.go", "raftpb.MsgVoteResp && !message.Reject:", "raftpb.MsgVoteResp && false:", simulatorTests},
		mutant{"commit needs the staged record", txn + "coordinator.go", "case job.stage == stageApplied && job.hasAllGrants():", "case job.hasAllGrants():", ledgerTests},
		mutant{"direct write follows the staged record", txn + "coordinator.go", "(job.stage == stageApplied || (rank == 0 && !next.isDirect))", "true", ledgerTests},
		mutant{"abort needs a refusal", txn + "transaction.go", "return (t.stage == stageProposed ||", "return !t.isWithdrawn && (t.stage == stageProposed ||", ledgerTests},
		mutant{"reply after all acknowledgements", txn + "outcome.go", "if !job.parts[index].isAcknowledged {", "if index < 0 {", ledgerTests},
		mutant{"quorum check before a recorded reply", txn + "outcome.go", "if err != nil {\n\t\t\tc.deliverUnconfirmed", "if false {\n\t\t\tc.deliverUnconfirmed", pipelineTests},
		mutant{"read-only transaction probes intents", txn + "read_server.go", "if len(intents) > 0 {", "if false {", pipelineTests},
		mutant{"id outlives its intents", txn + "reclaim.go", "if check.missingCount > 0 {", "if false {", pipelineTests},
		mutant{"staging waits for predecessors", txn + "coordinator.go", "(job.unorderedCount == 0 && (job.schedule", "(true && (job.schedule", pipelineTests},
		mutant{"speculative failure is repeated", txn + "coordinator.go", "if source.isSpeculative || job.isRecovered {", "if job.isRecovered {", pipelineTests},
		mutant{"vote follows its predecessors", txn + "order.go", "if group == target && earlier.phase == phaseVoting {", "if false {", pipelineTests},
		mutant{"increment cannot overtake across an expiry", kv + "votes.go", "case outcome.isExpiring:", "case false:", pipelineTests},
		mutant{"single-shard transaction stays in its term", txn + "roles.go", "term != action.key.Term {", "term == 0 {", pipelineTests},
		mutant{"full disk still logs outcomes", txn + "proposer.go", "proposed.finishingBytes > 0 &&", "false &&", pipelineTests},
		mutant{"guard follows waiters", kv + "escrow.go", "keyLock != nil && keyLock.hasEarlierWaiter(self)", "keyLock != nil && false", pipelineTests},
	)
}
