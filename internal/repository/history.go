package repository

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// EventKind says what happened in an Event.
type EventKind string

// The kinds of event.
const (
	// EventSnapshot lists a cut as a snapshot. Stage adds it for a new one. With Point, it lists a
	// recovery point that has not expired.
	EventSnapshot EventKind = "snapshot"
	// EventDeletion takes a snapshot off the list for good, and permits its collection.
	EventDeletion EventKind = "deletion"
	// EventHold and EventRelease add and remove the hold that Reason names.
	EventHold    EventKind = "hold"
	EventRelease EventKind = "release"
	// EventDamage marks a snapshot FAILED, until an EventRepair.
	EventDamage EventKind = "damage"
	EventRepair EventKind = "repair"
	// EventPointDamage lists in Gaps all periods whose recovery points are damaged. It replaces the previous list.
	EventPointDamage EventKind = "point_damage"
	// EventRestore records that Snapshot, from Repository, became the data of Generation.
	EventRestore EventKind = "restore"
	// EventPolicy records the whole Policy after a change.
	EventPolicy EventKind = "policy"
	// EventExpiry records that an operator deleted all recovery points.
	EventExpiry EventKind = "expiry"
	// EventFork starts the sequence of a cluster that could not extend its previous one.
	EventFork EventKind = "fork"
	// eventParent accompanies the first cut of Generation if that has a parent. A release that knows no parents refuses
	// such a history, and so cannot delete what they need.
	eventParent EventKind = "parent"
)

// Event is an entry of the permanent history of a cluster.
type Event struct {
	Kind EventKind `json:"kind"`
	// Time defaults to that of the statement.
	Time   time.Time `json:"time"`
	User   string    `json:"user,omitempty"`
	Reason string    `json:"reason,omitempty"`

	Snapshot     Link            `json:"snapshot,omitzero"`
	SnapshotKind Kind            `json:"snapshot_kind,omitempty"`
	CutTime      time.Time       `json:"cut_time,omitzero"`
	Generation   base.Generation `json:"generation,omitempty"`
	Repository   string          `json:"repository,omitempty"`
	Gaps         []Gap           `json:"gaps,omitempty"`
	// IsPartial is set in the EventSnapshot of a PARTIAL cut. Without base.FeatureTransactionChecksum, only ReadFullHistory sets it.
	IsPartial bool `json:"is_partial,omitempty"`
	// Policy has the schedule, the retention and the other settings, in the form that the cluster chooses.
	Policy json.RawMessage `json:"policy,omitempty"`
	// Point is not copied to the history.
	Point *Manifest `json:"point,omitempty"`
}

func (e *Event) describeSnapshot(manifest Manifest) {
	e.Snapshot, e.SnapshotKind, e.CutTime, e.Generation = manifest.GetLink(), manifest.GetSnapshotKind(), manifest.CutTime, manifest.Generation
	e.IsPartial = manifest.IsPartial() && manifest.TransactionChecksum != nil
}

func validateEvents(clusterID string, events []Event) error {
	for _, event := range events {
		switch event.Kind {
		case EventSnapshot, EventDeletion, EventDamage, EventRepair:
			if err := checkOwnID(clusterID, event.Snapshot.ID); err != nil {
				return fmt.Errorf("%s event: %w", event.Kind, err)
			}
		case EventHold, EventRelease, EventPointDamage, EventRestore, EventPolicy, EventExpiry, EventFork, eventParent:
		default:
			return fmt.Errorf("an event has the unknown kind %.20q: %w", event.Kind, base.ErrUnknownVersion)
		}
		if event.Point != nil {
			if err := cmp.Or(event.Point.validate(), event.Snapshot.checkManifest(*event.Point)); err != nil {
				return err
			}
		}
	}
	return nil
}

// HistoryLink names a history record and fixes its contents, and so those of all earlier records.
type HistoryLink struct {
	Number uint64 `json:"number"`
	Hash   Hash   `json:"hash"`
}

// historyRecord is the permanent copy of the events of one statement. It permits no deletion.
type historyRecord struct {
	ClusterID      string  `json:"cluster_id"`
	Number         uint64  `json:"number"`
	PreviousHash   Hash    `json:"previous_hash,omitzero"`
	SequenceNumber uint64  `json:"sequence_number"`
	Events         []Event `json:"events"`
}

func formatHistoryName(clusterID string, number uint64) string {
	return fmt.Sprintf("%s%s/%012d", historyPrefix, clusterID, number)
}

func (h historyRecord) getObjectName() string { return formatHistoryName(h.ClusterID, h.Number) }

// getHistoryRecord returns the record of a statement that has events.
func (s Statement) getHistoryRecord() historyRecord {
	events := slices.Clone(s.Events)
	for index := range events {
		events[index].Point = nil
	}
	return historyRecord{s.ClusterID, s.History.Number, s.PreviousHistoryHash, s.Number, events}
}

// linkHistory completes the events of a new statement, and advances History to their record.
func (s *Statement) linkHistory() error {
	if len(s.Events) == 0 {
		return nil
	}
	for index := range s.Events {
		event := &s.Events[index]
		if event.Point != nil {
			event.describeSnapshot(*event.Point)
		}
		if event.Time.IsZero() {
			event.Time = s.Time
		}
		// The record is encoded again from the decoded statement, so decoding must change nothing.
		event.Time, event.CutTime = event.Time.UTC(), event.CutTime.UTC()
		event.User, event.Reason, event.Repository = truncateReason(event.User), truncateReason(event.Reason), truncateReason(event.Repository)
	}
	s.PreviousHistoryHash = s.History.Hash
	s.History.Number++
	document, err := json.Marshal(s.getHistoryRecord())
	s.History.Hash = envelope{kind: historyKind, version: formatVersion, document: document}.computeHash()
	return err
}

// History is the permanent record of one cluster.
type History struct {
	// Head is the newest readable statement. It is zero for a cluster that wrote only format 1.
	Head Statement
	// Events is oldest first.
	Events []Event
	// Problems has an error for each record that is missing, altered or not validly signed. The events of
	// such a record are left out.
	Problems []error

	// The last unpublishedCount events are those of a head that the cluster is still publishing.
	unpublishedCount int
	// failureRecords has the id and the number of each failure record that a published statement has stored.
	failureRecords []failureRecord
}

// ReadHistory reads the history of a cluster, and checks its chain of hashes from the head. The head's
// signature thereby covers records from before signing was turned on, or from an earlier key. A record needs
// a signature of its own only if its successor, or the head, is unusable.
func (r *Repository) ReadHistory(ctx context.Context, clusterID string) (History, error) {
	reader, err := r.openHistory(ctx, clusterID)
	history := History{Head: reader.head}
	for err == nil && reader.hasRecords() {
		var records []historyRecord
		records, err = reader.readRecords(ctx, maxHistoryBatchSize)
		for _, record := range records {
			isPublished := record.SequenceNumber != reader.head.Number || !reader.isHeadUnpublished
			if !isPublished {
				history.unpublishedCount = len(record.Events)
			}
			for _, event := range slices.Backward(record.Events) {
				history.Events = append(history.Events, event)
				if isPublished && (event.Kind == EventDamage || event.Kind == EventRepair) {
					history.failureRecords = append(history.failureRecords, failureRecord{ID: event.Snapshot.ID, SequenceNumber: record.SequenceNumber})
				}
			}
		}
	}
	if err != nil {
		return History{}, err
	}
	slices.Reverse(history.Events)
	history.Problems = reader.problems
	return history, nil
}

// FinishStatement stores the events of history.Head, if its writer has not.
func (r *Repository) FinishStatement(ctx context.Context, history History) error {
	if history.unpublishedCount == 0 {
		return nil
	}
	return r.PublishStatement(ctx, history.Head)
}

func (r *Repository) readHistoryRecord(ctx context.Context, clusterID string, number uint64) (record historyRecord, hash Hash, err error) {
	stored, err := r.readEnvelope(ctx, historyKind, clusterID, formatHistoryName(clusterID, number), &record)
	if err != nil {
		return historyRecord{}, Hash{}, err
	}
	return record, stored.computeHash(), validateEvents(clusterID, record.Events)
}

// ClusterState is what the history of a cluster says about its present.
type ClusterState struct {
	Head Statement
	// Snapshots has the EventSnapshot of each snapshot that is not deleted. Those of format 1 have none.
	Snapshots []Event
	// Holds has each EventHold that is not released.
	Holds []Event
	// Policy is that of the last EventPolicy, or nil.
	Policy json.RawMessage

	// deletedIDs has the snapshot of each EventDeletion.
	deletedIDs []string
}

// ReadClusterState replays the history of a cluster. It fails if any record is unusable.
func (r *Repository) ReadClusterState(ctx context.Context, clusterID string) (ClusterState, error) {
	history, err := r.ReadHistory(ctx, clusterID)
	if err := errors.Join(append(history.Problems, err)...); err != nil {
		return ClusterState{}, err
	}
	state := ClusterState{Head: history.Head}
	state.applyEvents(history.Events)
	return state, nil
}

func (s *ClusterState) applyEvents(events []Event) {
	isDeleted := make(map[string]bool)
	for _, event := range events {
		switch event.Kind {
		case EventSnapshot:
			s.Snapshots = append(s.Snapshots, event)
		case EventDeletion:
			isDeleted[event.Snapshot.ID], s.deletedIDs = true, append(s.deletedIDs, event.Snapshot.ID)
		case EventHold, EventRelease:
			s.Holds = slices.DeleteFunc(s.Holds, func(hold Event) bool { return hold.Snapshot.ID == event.Snapshot.ID && hold.Reason == event.Reason })
			if event.Kind == EventHold {
				s.Holds = append(s.Holds, event)
			}
		case EventPolicy:
			s.Policy = event.Policy
		}
	}
	s.Snapshots = slices.DeleteFunc(s.Snapshots, func(event Event) bool { return isDeleted[event.Snapshot.ID] })
}

// ReadFullHistory is ReadHistory, preceded by the snapshots and deletions that the cluster recorded in
// format 1, which has no history.
func (a Auditor) ReadFullHistory(ctx context.Context, clusterID string) (History, error) {
	history, entries, err := a.readHistoryAndEntries(ctx, clusterID)
	if err != nil {
		return History{}, err
	}
	var earlier []Event
	for _, entry := range history.listUnrecorded(entries) {
		if entry.kind != failureKind {
			earlier = append(earlier, entry.event)
		}
	}
	slices.SortStableFunc(earlier, func(a, b Event) int { return a.Time.Compare(b.Time) })
	_, problems := checkSeries(entries, history)
	markPartialSnapshots(history.Events, entries)
	history.Events = slices.DeleteFunc(history.Events, func(event Event) bool { return event.Kind == eventParent })
	history.Events, history.Problems = append(earlier, history.Events...), append(history.Problems, problems...)
	return history, nil
}

// listUnrecorded returns the readable entries for which h has no event.
func (h History) listUnrecorded(entries []seriesEntry) []seriesEntry {
	type eventKey struct {
		kind EventKind
		id   string
	}
	isRecorded := make(map[eventKey]bool)
	for _, event := range h.Events {
		isRecorded[eventKey{event.Kind, event.Snapshot.ID}] = true
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry seriesEntry) bool {
		return entry.err != nil || entry.event.Kind == "" || isRecorded[eventKey{entry.event.Kind, entry.link.ID}]
	})
}

// readHistoryAndEntries reports each entry of format 2 that the history lacks, because the end of the history was then removed.
func (a Auditor) readHistoryAndEntries(ctx context.Context, clusterID string) (History, []seriesEntry, error) {
	history, err := a.repository.ReadHistory(ctx, clusterID)
	if err != nil {
		return History{}, nil, err
	}
	entries, err := a.readAllSeriesEntries(ctx, clusterID)
	unrecorded := slices.DeleteFunc(history.listUnrecorded(entries), func(entry seriesEntry) bool { return entry.isFormat1 })
	if err != nil || len(unrecorded) == 0 || len(history.Problems) > 0 {
		return history, entries, err
	}
	// A running cluster may have added them since.
	later, err := a.repository.ReadHistory(ctx, clusterID)
	for _, entry := range later.listUnrecorded(unrecorded) {
		history.Problems = append(history.Problems, fmt.Errorf("the history lacks the %s event of %s, so its end has been removed: %w", entry.event.Kind, entry.link.ID, ErrNotFound))
	}
	return history, entries, err
}
