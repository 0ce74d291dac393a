package mutation

var (
	barrierTests    = []string{"./internal/backup/barrier"}
	lateLeaderTests = []string{"./internal/tooling/simulator", "-run", "TestCutsAreInstantsBesideLateLeaders"}
	catalogTests    = []string{"./internal/backup/catalog"}
)

func init() {
	mutants = append(mutants, []mutant{
		{"post-pin hold check", "internal/backup/barrier/member.go", "case !isHoldUnbroken:", "case false:", barrierTests},
		{"VALIDATE", "internal/backup/barrier/member.go", "result.Errors[leadership.Shard]; err == nil {", "result.Errors[leadership.Shard]; true {", barrierTests},
		{"own-term rule", "internal/replication/multiraft/host_replicas.go", " && status.Term == hosted.appliedTerm.Load()", "", []string{"./internal/replication/multiraft", "-run", "TestLeaderServesOnly"}},
		{"member hold timer", "internal/backup/barrier/member.go", "now, now+n.holdTimeout-grace", "now, now+time.Hour", barrierTests},
		{"hold window", "internal/backup/barrier/member.go", "n.window.Length-lateness,", "n.window.Length,", barrierTests},
		{"coverage check", "internal/backup/barrier/coordinator_export.go", "if pieceCount != 1 {", "if pieceCount < 0 {", barrierTests},
		{"recurring reclaims", "internal/backup/catalog/cleanup.go", "if d.repeatInterval == 0 {", "if true {", simulatorTests},
		{"hold check of the executor", "internal/backup/barrier/executor.go", "isUnbroken := e.hold.IsUnbroken()", "isUnbroken := true", barrierTests},
		{"reclaim after publication", "internal/backup/catalog/term_state.go", "s.catalog.AbandonedUploads = appendBounded(s.catalog.AbandonedUploads,", "s.catalog.Garbage = appendBounded(s.catalog.Garbage,", simulatorTests},
		{"collection after publication", "internal/backup/catalog/cleanup.go", "add(deletion.Link, deletion.IsPublished)", "add(deletion.Link, true)", catalogTests},
		{"adoption closes an upload", "internal/backup/catalog/merge.go", "\tm.closeUpload(job.ID)\n", "", simulatorTests},
		{"reclaim of an abandoned merge", "internal/backup/catalog/merge.go", "\t\ts.abandonUpload(job.ID)\n", "", simulatorTests},
		{"hold on an expired point", "internal/backup/catalog/commands.go", " || point.SequenceNumber < h.Window.OldestNumber", "", catalogTests},
		{"new chain after a recovery", "internal/backup/catalog/chain_reset.go", ".Epoch != r.cluster.getEpoch(index) })", ".Epoch > r.cluster.getEpoch(index) })", catalogTests},
		{"hold check of a deletion", "internal/backup/catalog/commands.go", "m.catalog.IsHeld); index >= 0", "m.catalog.IsHeld); index >= len(ids)", simulatorTests},
		{"last snapshots of retention", "internal/backup/catalog/retention.go", "max(r.KeepLast, 1)", "max(r.KeepLast-1, 1)", simulatorTests},
		{"exclusion of a damaged chain", "internal/backup/catalog/chain_reset.go", "DecidedIndexes[index] != 0 && isDamaged(", "DecidedIndexes[index] == 0 && isDamaged(", simulatorTests},
		{"abort of an attempt on a reset chain", "internal/backup/catalog/chain_reset.go", "\tr.cancelAttempt(reason)\n", "", catalogTests},
		{"apply gate", "internal/backup/barrier/member.go", "if len(leaderships) == 0 {", "if true {", barrierTests},
		{"cut clock of a late leader", "internal/backup/barrier/member.go", "EarliestTime: now - lateness", "EarliestTime: now", barrierTests},
		{"incarnation of an export", "internal/backup/barrier/node.go", " || request.Kind == KindExport && assignment.Incarnation != n.incarnation", "", barrierTests},
		{"pin before a tagged batch", "internal/replication/multiraft/barrier_tag.go", "t.barrierTag = tag", "t.barrierTag = nil", lateLeaderTests},
		{"stand-in's log sequence", "internal/backup/barrier/coordinator_cut.go", " && report.LogSequences[node] <= confirmation.logSequence", " && confirmation.logSequence > 0", barrierTests},
		{"stand-ins' membership", "internal/backup/barrier/coordinator_cut.go", " || !pin.Membership.hasSameVoters(prepared)", "", barrierTests},
		{"hold budget", "internal/backup/barrier/window.go", "allowance -= max(", "_ = max(", barrierTests},
	}...)
}
