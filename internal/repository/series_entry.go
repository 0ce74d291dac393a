package repository

import (
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// isBeforeMinGeneration reports whether the caller has set MinGeneration, and the reader has returned no cut that it needs.
func (s *SeriesReader) isBeforeMinGeneration() bool {
	return s.MinGeneration > 0 && (s.position.GetSeries() != s.Series || s.position.Generation < s.MinGeneration)
}

// skipEarlierGenerations returns the first cut from MinGeneration on, or nil if there is none up to head.
// isKnown is false, and the reader unchanged, if the history does not prove which cut that is.
func (s *SeriesReader) skipEarlierGenerations(ctx context.Context, head Statement) (next *Manifest, isKnown bool, err error) {
	history, err := s.repository.ReadHistory(ctx, s.Series)
	if err != nil || len(history.Problems) > 0 || history.Head.Number < head.Number {
		return nil, false, err
	}
	id, isKnown := findFirstSnapshotID(history.Events, s.MinGeneration)
	hasEarlierPoint := len(head.Runs) > 0 && (id == "" || compareIDs(head.Runs[0].First.ID, id) < 0)
	switch {
	case !isKnown || hasEarlierPoint:
		return nil, false, nil
	case id == "":
		s.number, s.hash = head.Number, head.GetHash()
		return nil, true, nil
	case history.Head.decidesNamedCut() && history.Head.Manifest.ID == id:
		next = history.Head.Manifest // Its manifest may not be listed yet.
	default:
		manifest, err := NewSelector(s.repository).ReadPosition(ctx, id)
		if err != nil {
			return nil, false, err
		}
		next = &manifest
	}
	s.position, s.number, s.hash = *next, next.SequenceNumber, Hash{}
	return next, true, nil
}

// findFirstSnapshotID returns the id of the first snapshot from generation on, or "" if events has none.
// isKnown is false if a recovery point of such a generation may precede it.
func findFirstSnapshotID(events []Event, generation base.Generation) (id string, isKnown bool) {
	restoreIndex := slices.IndexFunc(events, func(event Event) bool { return event.Kind == EventRestore && event.Generation == generation })
	if restoreIndex < 0 {
		return "", false
	}
	// A restore is recorded after its switch, so cuts of its generation can precede its record.
	switchTime := events[restoreIndex].Time
	hasPolicy, hasPoints := false, false
	for index, event := range events {
		switch {
		case event.Kind == EventPolicy:
			if isAfterSwitch := index > restoreIndex || !event.Time.Before(switchTime); hasPoints && isAfterSwitch {
				return "", false
			}
			hasPolicy, hasPoints = true, parsePolicyDuration(event.Policy, "recovery_interval") != 0
		case event.Kind == EventSnapshot && event.Generation >= generation:
			return event.Snapshot.ID, hasPolicy && !hasPoints
		}
	}
	return "", hasPolicy && !hasPoints
}
