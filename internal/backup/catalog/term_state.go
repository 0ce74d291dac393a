package catalog

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

// termState is what all parts of a Manager share: the catalog, the time of the current event, and the pending actions.
type termState struct {
	config  Config
	cluster Cluster
	now     Clock
	actions []Action

	// catalog is the working copy, storing is in flight to the system group, and stored is durable.
	// Answers to clients come from stored.
	catalog, storing, stored               Catalog
	version, storingVersion, storedVersion uint64
	// reports and storingReports wait until their attempts' final states are durable: a deposed
	// coordinator may fail an attempt that its successor has already completed.
	reports, storingReports []Action

	// requestTime is the monotonic time since which a request has waited for an attempt to start, or barrier.Never.
	requestTime time.Duration
	// statementError is set from a failure until the next statement is published.
	statementError error
}

func (s *termState) markChanged() { s.version++ }

// takeActions returns the pending actions, with a Store if the catalog has changed and none is in flight.
func (s *termState) takeActions() []Action {
	if s.version > s.storingVersion && s.storingVersion == s.storedVersion {
		s.catalog.trim()
		s.storing, s.storingVersion = s.catalog.Clone(), s.version
		s.storingReports, s.reports = s.reports, nil
		s.actions = append(s.actions, Store{Catalog: s.storing})
	}
	actions := s.actions
	s.actions = nil
	return actions
}

func (s *termState) isTargetStored() bool { return s.stored.GetTarget() == s.catalog.GetTarget() }

// addEvent keeps event.Time only if it is recent, because a node with a wrong clock may have taken it.
func (s *termState) addEvent(event repository.Event) {
	const maxEventAge = 10 * time.Minute
	if age := s.now.Wall.Sub(event.Time); age < 0 || age > maxEventAge {
		event.Time = s.now.Wall
	}
	event.Time, event.Reason = event.Time.UTC(), truncateText(event.Reason)
	s.catalog.Events = append(s.catalog.Events, event)
	s.markChanged()
}

func (s *termState) recordPolicy(user string) {
	policy, _ := json.Marshal(s.catalog.Settings.selectRecorded()) // Its times are readings of the clock.
	s.addEvent(repository.Event{Kind: repository.EventPolicy, User: user, Policy: policy})
}

// openUpload records the id of an attempt or a merge. It must be durable before the upload starts.
func (s *termState) openUpload() UploadPlan {
	c := &s.catalog
	c.LastNumber++
	id := s.config.NewUploadID(c.Series, c.LastNumber)
	c.OpenUploads = append(c.OpenUploads, id)
	s.markChanged()
	return UploadPlan{Target: c.GetTarget(), ID: id, Recipients: c.Settings.Recipients}
}

func (s *termState) closeUpload(id string) {
	s.catalog.OpenUploads = slices.DeleteFunc(s.catalog.OpenUploads, func(other string) bool { return other == id })
	s.markChanged()
}

// abandonUpload lets the next statement release the objects of id. Until that is published, a copy
// of this cluster may be the one that continues the sequence, and may adopt them.
func (s *termState) abandonUpload(id string) {
	s.catalog.AbandonedUploads = appendBounded(s.catalog.AbandonedUploads, maxGarbageCount, id)
	s.markChanged()
}

func (s *termState) insertSnapshot(snapshot Snapshot) {
	snapshots := s.catalog.Snapshots
	index, _ := slices.BinarySearchFunc(snapshots, snapshot.Number, func(other Snapshot, number uint64) int { return cmp.Compare(other.Number, number) })
	s.catalog.Snapshots = slices.Concat(snapshots[:index], []Snapshot{snapshot}, snapshots[index:])
	s.markChanged()
}

func (s *termState) deleteSnapshots(ids []string, user, reason string) {
	if len(ids) == 0 {
		return
	}
	isDeleted := convertToSet(ids)
	s.catalog.Snapshots = slices.DeleteFunc(slices.Clone(s.catalog.Snapshots), func(snapshot Snapshot) bool {
		if isDeleted[snapshot.ID] {
			s.catalog.Deletions = append(s.catalog.Deletions, Deletion{Link: snapshot.Link})
			s.addEvent(repository.Event{Kind: repository.EventDeletion, Snapshot: snapshot.Link, CutTime: snapshot.CutTime, User: user, Reason: reason})
		}
		return isDeleted[snapshot.ID]
	})
}
