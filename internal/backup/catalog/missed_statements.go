package catalog

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// AdoptStatements continues the series of a re-formed system group after the statements that the lost one has published.
// history must be whole, and the settings in it adopted. If it shows that another writer has continued the series, nothing
// changes, and the next statement starts a new series.
func (m *Manager) AdoptStatements(now Clock, history repository.History) []Action {
	c, head := &m.catalog, history.Head
	if head.ClusterID != c.Series || head.Number <= c.Head.Number || head.IsRetired || c.Upgrade != nil {
		return nil
	}
	// A deletion that history lacks was decided without the holds in history.
	if slices.ContainsFunc(c.Deletions, func(deletion Deletion) bool {
		return !deletion.IsPublished && !isDeletionRecorded(deletion.ID, history.Events)
	}) {
		return nil
	}
	const reason = "the system group was re-formed"
	m.now, c.Decision = now, nil
	// The lost coordinator may have adopted any upload, and named any parent.
	c.IsParentNamed = c.Parent != nil
	m.attempts.resetAllChains(reason)
	m.attempts.cancelAttempt(reason)
	m.chains.discardStagedGeneration()
	c.AbandonedUploads, c.UnusedParents = nil, nil

	c.Events = slices.DeleteFunc(slices.Clone(c.Events), func(pending repository.Event) bool {
		return slices.ContainsFunc(history.Events, func(event repository.Event) bool {
			return event.Kind == pending.Kind && event.Snapshot.ID == pending.Snapshot.ID && event.Time.Equal(pending.Time)
		})
	})
	known, _ := repository.DecodeStatement(c.Head.Encoded) // It was decoded when it was staged.
	m.replayEvents(history.Events, known)
	m.adoptHead(head)
	m.sequence.statementState, m.statementError = statementState{lastTicket: m.sequence.lastTicket}, nil
	m.cleanup.resetTimers()
	m.cleanup.requestCollection()
	return m.advance()
}

func isDeletionRecorded(id string, events []repository.Event) bool {
	return slices.ContainsFunc(events, func(event repository.Event) bool {
		return event.Kind == repository.EventDeletion && event.Snapshot.ID == id
	})
}

// replayEvents applies published, and then the pending events, to the snapshots and holds. The catalog has those up to known.
func (s *termState) replayEvents(published []repository.Event, known repository.Statement) {
	c := &s.catalog
	isDeleted := make(map[string]bool)
	for _, deletion := range c.Deletions {
		isDeleted[deletion.ID] = true
	}
	for _, event := range published {
		if event.Kind != repository.EventDeletion {
			continue
		}
		// Its objects may not be collected yet.
		if id := event.Snapshot.ID; isDeleted[id] || c.findSnapshotIndex(id) >= 0 || event.Time.After(known.Time) {
			c.Deletions = append(slices.DeleteFunc(c.Deletions, func(other Deletion) bool { return other.ID == id }), Deletion{Link: event.Snapshot, IsPublished: true})
		}
		isDeleted[event.Snapshot.ID] = true
	}
	c.Snapshots = slices.DeleteFunc(slices.Clone(c.Snapshots), func(snapshot Snapshot) bool { return isDeleted[snapshot.ID] })
	events := slices.Concat(published, c.Events)
	for position, event := range events {
		id := event.Snapshot.ID
		index, hold := c.findSnapshotIndex(id), Hold{id, event.Reason}
		switch {
		case event.Kind == repository.EventSnapshot && index < 0 && !isDeleted[id]:
			_, number, _ := repository.ParseID(id)
			// The history has no kind for a kept point, but its hold follows at once.
			isKeptPoint := position+1 < len(events) && events[position+1].Kind == repository.EventHold && events[position+1].Snapshot.ID == id
			s.insertSnapshot(Snapshot{Link: event.Snapshot, IsKeptPoint: isKeptPoint, Number: number, CutTime: event.CutTime, Kind: event.SnapshotKind,
				IsReplaced: event.SnapshotKind == repository.KindSafety, IsPartial: event.IsPartial})
			c.MayLackPartialFlags = c.MayLackPartialFlags || !s.config.GetCluster().Version.Supports(base.FeatureTransactionChecksum)
		case event.Kind == repository.EventHold && index >= 0 && !slices.Contains(c.Holds, hold):
			c.Holds = append(c.Holds, hold)
		case event.Kind == repository.EventRelease:
			c.Holds = slices.DeleteFunc(c.Holds, func(other Hold) bool { return other == hold })
		case (event.Kind == repository.EventDamage || event.Kind == repository.EventRepair) && index >= 0 && !c.Snapshots[index].IsUntrusted:
			c.Snapshots[index].IsDamaged = event.Kind == repository.EventDamage
		}
	}
	c.Holds = slices.DeleteFunc(c.Holds, func(hold Hold) bool { return isDeleted[hold.ID] })
	for index := range c.Attempts {
		attempt := &c.Attempts[index]
		if snapshot, isListed := c.FindSnapshot(attempt.ID); isListed && !snapshot.IsDamaged {
			attempt.State, attempt.Reason = describePublishedCut(snapshot.IsPartial)
			attempt.Cause, attempt.Member = "", 0
		}
	}
}

// adoptHead makes head the last published statement.
func (s *termState) adoptHead(head repository.Statement) {
	c := &s.catalog
	c.Head = Statement{Number: head.Number, Encoded: head.Encoded, OldestNumber: head.OldestNumber,
		ReinstatedNumber: head.ReinstatedCuts.GetLastNumber(), VerificationTime: head.Verification.StartTime}
	c.Window.OldestNumber, c.Window.IsOutdated = head.OldestNumber, true
	c.Scrub.Finished = head.Verification
	if c.Head.ReinstatedNumber > c.ReinstatedCuts.GetLastNumber() {
		c.ReinstatedCuts, c.ReplacedCuts = head.ReinstatedCuts, ReplacedCuts{}
	}
	if cut := head.Manifest; cut != nil {
		_, number, _ := repository.ParseID(cut.ID)
		c.Head.Cut, c.LastNumber = cut.GetLink(), max(c.LastNumber, number)
		if cut.RollbackTime.After(c.RollbackTime) {
			c.RollbackTime = cut.RollbackTime
		}
		if len(head.Runs) > 0 { // The next point then records the gap of the outage.
			c.Window.LatestTime, c.Window.CoveredTime = cut.CutTime, cut.CutTime
		}
		c.Window.recordCutState(cut.IsPartial())
	}
}
