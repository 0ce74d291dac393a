package mutation

var unsyncedFrameTests = []string{"./internal/replication/multiraft", "-run", "TestPeersHearNothing"}

func selectCoreTests(pattern string) []string {
	return []string{"./internal/replication/multiraft", "-run", pattern}
}

func init() {
	mutants = append(mutants, []mutant{
		{"gate hold timer", "internal/replication/multiraft/gate.go", "time.AfterFunc(timeout,", "time.AfterFunc(time.Hour,", []string{"./internal/replication/multiraft", "-run", "TestGateOpens"}},
		{"log fsync", "internal/storage/raftlog/log.go", "err = l.current.file.SyncData()", "err = nil", []string{"./internal/storage/raftlog"}},
		{"sync before a response", "internal/replication/multiraft/log_writer.go", "case r.lastWrite <= w.finishedWriteCount:", "case len(entries) == 0 || r.lastWrite <= w.finishedWriteCount:", simulatorTests},
		{"sync before a sequence report", "internal/replication/multiraft/peers.go", "header.sequence = t.core.sequences.Durable", "header.sequence = max(t.core.sequences.Durable, t.core.current.sequence)", unsyncedFrameTests},
		{"stop after a failed sync", "internal/replication/multiraft/host.go", "position, err = h.log.Append(frame)", "position, _ = h.log.Append(frame)", unsyncedFrameTests},
		{"durable term and vote", "internal/replication/multiraft/log_writer.go", "if mustSync {", "if len(entries) > 0 {", simulatorTests},
		{"sync before a fast acknowledgement", "internal/replication/multiraft/fast_path.go", "f.acknowledgedIndex = durableIndex", "f.acknowledgedIndex = f.lastIndex", simulatorTests},
		{"quorum of the fast path", "internal/replication/multiraft/fast_path.go", "indexes[(len(indexes)-1)/2]", "indexes[len(indexes)-1]", simulatorTests},
		{"unsynced entries after the fast path", "internal/replication/multiraft/fast_path.go", "entries[entry.Index-f.startIndex-1] = entry", "_ = entry", simulatorTests},
		{"flow control of the fast path", "internal/replication/multiraft/fast_path.go", " && progress.Match >= f.startIndex", "", selectCoreTests("FastPathBounds")},
		{"quorum check of reads", "internal/replication/multiraft/confirmations.go", "return id == r.id || slices", "return true || slices", simulatorTests},
		{"outdated disk check", "internal/replication/rollback/history.go", "if seen > max(h.Durable, h.abandoned) || h.findGap(seen) >= 0 {", "if false {", simulatorTests},
		{"durable index before truncation", "internal/replication/multiraft/log_truncation.go", "w.core.Environment.GetDurableIndex(r.group)", "r.log.appliedIndex", simulatorTests},
		{"commit notice in elections", "internal/replication/multiraft/election.go", "if e.membership.targetVersion != 0 &&", "if false &&", selectCoreTests("AnyStepOfAMove")},
		{"clock quorum", "internal/replication/multiraft/clock.go", "candidate != 0 && members.hasQuorum(isDemanded)", "candidate > offset && isDemanded(voter)", selectCoreTests("MinorityOfClocks")},
		{"fetch of a moved entry", "internal/replication/multiraft/fetch.go", "case location != f.log.getLocation(index):", "case false:", selectCoreTests("MovedEntry")},
		{"bound of catch-up", "internal/replication/multiraft/catch_up.go", "c.fetchedBytes < c.QueueBytes/2", "true", selectCoreTests("ReturningNodeLags")},
		{"pacing of catch-up", "internal/replication/multiraft/catch_up.go", "if !s.isUrgent {", "if false {", selectCoreTests("CatchUpLeaves")},
		{"catch-up for a quorum", "internal/replication/multiraft/catch_up.go", "|| !hasQuorum &&", "|| !hasQuorum && false &&", selectCoreTests("CatchUpThatAQuorum")},
		{"guaranteed rate of catch-up", "internal/replication/multiraft/catch_up_window.go", "committedBytes*5/4", "committedBytes*0", selectCoreTests("CatchUpEnds")},
		{"last chunk of catch-up", "internal/replication/multiraft/replica.go", "if !r.catchUp.isReadingTail() {", "if true {", selectCoreTests("CatchUpEnds")},
		{"return of a reconnected node", "internal/replication/multiraft/lag.go", "if !t.isLeader() {", "if false {", selectCoreTests("ReconnectedNode")},
		{"share of the apply queue", "internal/replication/multiraft/apply_backlog.go", "if totalBytes < limitBytes {", "if groupBytes = totalBytes; true {", selectCoreTests("ApplyBacklog")},
		{"leader under overload", "internal/replication/multiraft/leader.go", "!progress.RecentActive && mayRespond", "false && mayRespond", selectCoreTests("SlowResponses")},
		{"lag of a returning replica", "internal/replication/multiraft/lag.go", "t.log.appliedIndex < t.query.round ||", "", selectCoreTests("ReturningNodeLags")},
	}...)
}
