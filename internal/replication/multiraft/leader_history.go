package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// ErrTermUnknown means that a leader has forgotten the term at the index of an entry.
var ErrTermUnknown = errors.New("the leader cannot tell whether it has the entry")

var errEntryNotApplied = errors.New("the leader has not applied the entry yet")

// CheckLeaderHistory returns ErrDiverged if leader, which has been serving since the commit of entry, lacks it, and
// ErrTermUnknown if it cannot tell. Any other error means that the call must be repeated.
func (h *Host) CheckLeaderHistory(ctx context.Context, leader base.NodeID, entry EntryID) error {
	if leader == h.config.Node {
		return compareWithTermEnds(entry, h.ListTermEnds(entry.Group))
	}
	ends, err := termEndsMethod.Call(ctx, h.config.Transport, leader, entry.Group)
	if err != nil {
		return err
	}
	return compareWithTermEnds(entry, ends)
}

// compareWithTermEnds is CheckLeaderHistory for a leader whose result of ListTermEnds is ends.
func compareWithTermEnds(entry EntryID, ends []base.TermEnd) error {
	// An empty replica, and a log whose truncation was interrupted, start with an unknown term.
	ends = slices.DeleteFunc(slices.Clone(ends), func(end base.TermEnd) bool { return end.Term == 0 })
	switch {
	case entry.Term == 0 || containsEntry(ends, entry.Index, entry.Term):
		return nil
	case len(ends) == 0 || ends[len(ends)-1].Term == entry.Term:
		return errEntryNotApplied
	case entry.Term < ends[0].Term && entry.Index < ends[0].Index:
		return ErrTermUnknown
	}
	return fmt.Errorf("%s has term %d at index %d here, and its leader lacks that entry: %w", entry.Group, entry.Term, entry.Index, ErrDiverged)
}
