package repository

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A listing cannot show that a manifest is lost, or when an unreadable one was cut. The history can.

// recordedSnapshot is what the history says about a snapshot.
type recordedSnapshot struct {
	// listing is its EventSnapshot, once that has been read.
	listing   *Event
	isDeleted bool
	// lastVerdict is EventDamage, EventRepair or empty.
	lastVerdict EventKind
}

// snapshotHistory reads a history backwards, as far as a search needs it. It skips unusable records.
type snapshotHistory struct {
	reader    historyReader
	snapshots map[string]*recordedSnapshot
	// policy is that of the newest EventPolicy.
	policy json.RawMessage
	// restores has each EventRestore, newest first.
	restores []Event
	// sequenceNumber is that of the oldest record that has been read.
	sequenceNumber uint64
}

func newSnapshotHistory(r *Repository, head Statement) *snapshotHistory {
	return &snapshotHistory{reader: r.newHistoryReader(head), snapshots: map[string]*recordedSnapshot{}, sequenceNumber: head.Number + 1}
}

func (h *snapshotHistory) readUntil(ctx context.Context, isDone func() bool) error {
	for count := uint64(2); !isDone() && h.reader.hasRecords(); count = min(8*count, maxHistoryBatchSize) {
		records, err := h.reader.readRecords(ctx, count)
		if err != nil {
			return err
		}
		for _, record := range records {
			if record.SequenceNumber != h.reader.head.Number || !h.reader.isHeadUnpublished {
				h.addRecord(record)
			}
		}
	}
	return nil
}

func (h *snapshotHistory) addRecord(record historyRecord) {
	h.sequenceNumber = record.SequenceNumber
	for _, event := range slices.Backward(record.Events) {
		snapshot := cmp.Or(h.snapshots[event.Snapshot.ID], &recordedSnapshot{})
		h.snapshots[event.Snapshot.ID] = snapshot
		switch event.Kind {
		case EventSnapshot:
			snapshot.listing = &event
		case EventDeletion:
			snapshot.isDeleted = true
		case EventDamage, EventRepair:
			snapshot.lastVerdict = cmp.Or(snapshot.lastVerdict, event.Kind)
		case EventRestore:
			h.restores = append(h.restores, event)
		case EventPolicy:
			if h.policy == nil {
				h.policy = event.Policy
			}
		default:
		}
	}
}

func (s cutSearch) mayBeSelected(snapshot *recordedSnapshot) bool {
	return !snapshot.isDeleted && snapshot.lastVerdict != EventDamage && snapshot.listing.SnapshotKind != KindSafety && !snapshot.listing.CutTime.After(s.limit)
}

// isRuledOut reports whether the history shows that the search would not select the snapshot id.
func (s cutSearch) isRuledOut(ctx context.Context, id string) bool {
	isRecorded := func() bool { return s.history.snapshots[id] != nil && s.history.snapshots[id].listing != nil }
	return s.history.readUntil(ctx, isRecorded) == nil && isRecorded() && !s.mayBeSelected(s.history.snapshots[id])
}

// findRecordedSnapshot returns the newest candidate of the history that is newer than found, or else found.
// It fails if such a snapshot cannot be read, which also covers a held recovery point: that is no predecessor.
func (s cutSearch) findRecordedSnapshot(ctx context.Context, found *Manifest) (*Manifest, error) {
	if err := s.history.readUntil(ctx, func() bool { return found != nil && s.history.sequenceNumber <= found.SequenceNumber+1 }); err != nil {
		return nil, err
	}
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(s.history.snapshots), compareIDs)) {
		snapshot := s.history.snapshots[id]
		isNewer := found == nil || compareIDs(id, found.ID) > 0
		if snapshot.listing == nil || !s.mayBeSelected(snapshot) || !isNewer {
			continue
		}
		manifest, err := s.repository.readSnapshotManifest(ctx, id)
		// After a repair in the history, an older failure record means that the record of the repair is lost.
		isFailed := errors.Is(err, ErrFailed) && (snapshot.lastVerdict == "" || s.hasFailedSinceHead(ctx, id))
		if isFailed || errors.Is(err, errDeleted) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("the history lists the newer snapshot %s, which is missing or unusable; choose an id from `stillpoint snapshot list`: %w", id, err)
		}
		if s.isCandidate(manifest) {
			return &manifest, nil
		}
	}
	return found, nil
}

func (s cutSearch) hasFailedSinceHead(ctx context.Context, id string) bool {
	names, err := newMarkerStore(s.repository).listFailureRecords(ctx, id)
	return err == nil && len(names) > 1 && names[len(names)-1] > failureRecord{ID: id, SequenceNumber: s.head.Number}.getObjectName()
}
