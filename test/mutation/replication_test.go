package mutation

var unsyncedFrameTests = []string{"./internal/replication/multiraft", "-run", "TestPeersHearNothing"}

func init() {
	mutants = append(mutants, []mutant{
		{"gate hold timer", "internal/replication/multiraft/gate.go", "time.AfterFunc(timeout,", "time.AfterFunc(time.Hour,", []string{"./internal/replication/multiraft", "-run", "TestGateOpens"}},
		{"log fsync", "internal/storage/raftlog/log.go", "err = l.current.file.SyncData()", "err = nil", []string{"./internal/storage/raftlog"}},
		{"sync before a response", "internal/replication/multiraft/log_writer.go", "case r.lastWrite <= c.finishedWriteCount:", "case len(entries) == 0 || r.lastWrite <= c.finishedWriteCount:", simulatorTests},
		{"sync before a sequence report", "internal/replication/multiraft/peers.go", "header.sequence = c.sequences.durable", "header.sequence = max(c.sequences.durable, c.current.sequence)", unsyncedFrameTests},
		{"stop after a failed sync", "internal/replication/multiraft/host.go", "h.log.Append(frame); err != nil {", "h.log.Append(frame); false {", unsyncedFrameTests},
		{"durable term and vote", "internal/replication/multiraft/log_writer.go", "if mustSync {", "if len(entries) > 0 {", simulatorTests},
		{"quorum check of reads", "internal/replication/multiraft/confirmations.go", "return id == r.id || slices", "return true || slices", simulatorTests},
		{"outdated disk check", "internal/replication/multiraft/log_sequence.go", "if isLost {", "if isLost && false {", simulatorTests},
		{"durable index before truncation", "internal/replication/multiraft/log_truncation.go", "c.Environment.GetDurableIndex(r.group)", "r.log.appliedIndex", simulatorTests},
	}...)
}
