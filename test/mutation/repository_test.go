package mutation

func init() {
	for _, m := range []struct{ name, file, original, replacement, test string }{
		{"comparison of an existing statement", "sequence.go", "err = r.checkStatementHash(ctx, clusterID, number, statement.GetHash())", "err = nil", "OnlyOneFork"},
		{"search for a higher statement", "sequence.go", "return r.checkHeadNumber(ctx, clusterID, number, number)", "return nil", "FreedNumberLoses"},
		{"check of the repository's identity", "sequence_head.go", "case number < lowest:", "case false:", "SnapshotExistsOnlyAfterPublish"},
		{"continuity of a chain", "chain.go", "entry.AfterIndex > appliedIndex ||", "", "DoesNotContinue"},
		{"references of the earlier cut", "collection.go", "if next > 0 {", "if false {", "CollectionKeepsEvery"},
		{"references of the later cut", "collection.go", "if err == nil && next < len(retained) {", "if false {", "CollectionKeepsEvery"},
		{"protection of a deleted snapshot's point", "collection.go", "if !isPoint && (", "if (isPoint || true) && (", "CollectionKeepsEvery"},
		{"protection of a pending table merge", "collection.go", "if isLater {", "if false {", "CollectionKeepsEvery"},
		{"protection of an unreadable snapshot", "collection.go", "getAttemptNumber(key.snapshotID) <= k.lastNumber", "false", "BrieflyAbsent"},
		{"hash chain of expired statements", "expired_statements.go", " && links[first-1].hash == links[first].previousHash", "", "FreedNumberPermits"},
		{"signature of a marker", "markers.go", "(stored.isSigned || !needsSignature)", "(stored.isSigned || true)", "UnverifiedMarkers"},
		{"exclusion of safety snapshots from latest", "manifest.go", "m.Kind != KindSafety && ", "", "SkipDataThatARestoreReplaced"},
		{"refusal of an ambiguous latest", "clusters.go", "if len(choices) > 1 {", "if false {", "SharedRepository"},
		{"refusal of a time before a nearer cut", "selector_nearest.go", `if next.ID == "" ||`, "if true ||", "NextCutIsNearer"},
		{"recorded time of a scheduled snapshot", "selector_scheduled.go", "if actualTime.IsZero() {", "if true {", "ScheduledTime"},
		{"references of an untrusted snapshot", "format1_collection.go", "manifest, c.alwaysKept.references)", "manifest, objectSet{})", "WithoutTrustedSignatures"},
		{"duration of a failing read", "object_store.go", ">= unreadableDuration", ">= 0", "OnlyIfTheyLast"},
		{"shared reads of a pack", "check_pieces.go", "end+maxSkippedBytes", "start+1", "ShareARequest"},
		{"reserve of a full directory", "envelope.go", "!base.IsDiskFull(err) ||", "true ||", "FullDirectory"},
		{"larger blocks for long keys", "pack_writer.go", "if len(w.index) < largeIndexBytes {", "if true {", "ManyLongKeys"},
	} {
		mutants = append(mutants, mutant{m.name, "internal/repository/" + m.file, m.original, m.replacement, []string{"./internal/repository", "-run", m.test}})
	}
}
