package multiraft

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestComparisonWithTheTermEndsOfALeader(t *testing.T) {
	ends := []base.TermEnd{{Term: 5, Index: 100}, {Term: 7, Index: 200}, {Term: 900, Index: 300}}
	for name, test := range map[string]struct {
		index, term uint64
		expected    error
	}{
		"empty replica":                       {0, 0, nil},
		"end of an earlier term":              {200, 7, nil},
		"entry of the current term":           {250, 900, nil},
		"forgotten term":                      {50, 4, ErrTermUnknown},
		"entry that the leader has to apply":  {301, 900, errEntryNotApplied},
		"entry after the end of its term":     {201, 7, ErrDiverged},
		"entry beyond the log":                {400, 7, ErrDiverged},
		"term that the leader has skipped":    {150, 6, ErrDiverged},
		"earlier term at a known index":       {100, 4, ErrDiverged},
		"term of a clock that has been ahead": {250, 1000, ErrDiverged},
	} {
		if err := compareWithTermEnds(EntryID{Group: testGroup, Index: test.index, Term: test.term}, ends); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
	if err := compareWithTermEnds(EntryID{Group: testGroup, Index: 1, Term: 1}, nil); !errors.Is(err, errEntryNotApplied) {
		t.Errorf("without a replica on the leader: error = %v, expected %v", err, errEntryNotApplied)
	}
}

func TestTermEndWithoutATermIsNoEvidenceOfDivergence(t *testing.T) {
	entry := EntryID{Group: testGroup, Index: 50, Term: 4}
	if err := compareWithTermEnds(entry, []base.TermEnd{{Index: 80}, {Term: 5, Index: 100}}); !errors.Is(err, ErrTermUnknown) {
		t.Errorf("after an interrupted truncation: error = %v, expected %v", err, ErrTermUnknown)
	}
	if err := compareWithTermEnds(entry, []base.TermEnd{{}}); !errors.Is(err, errEntryNotApplied) {
		t.Errorf("with an empty replica on the leader: error = %v, expected %v", err, errEntryNotApplied)
	}
}
