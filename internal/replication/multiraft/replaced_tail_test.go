package multiraft

import (
	"slices"
	"testing"
)

func TestOnlyARolledBackPeerReplacesATail(t *testing.T) {
	c := newScriptedCluster(t, 1)
	c.mustWrite(c.nodes[0], testGroup, 1)
	c.nodes[1].startCore()
	host := &Host{core: c.nodes[1].Core}
	ends := host.ListTailEnds()
	if len(ends) != 1 {
		t.Fatalf("tail ends = %v, expected the acknowledged write", ends)
	}
	replacement := EntryID{Group: testGroup, Index: ends[0].Index, Term: 50}
	for name, test := range map[string]struct {
		entry              EntryID
		firstTermAfterLoss uint64
		isReplaced         bool
	}{
		"intact peer":                       {replacement, 0, false},
		"replacement before the rollback":   {replacement, 51, false},
		"replacement after the rollback":    {replacement, 50, true},
		"same entry after the rollback":     {ends[0], ends[0].Term, false},
		"rolled-back peer without a leader": {host.ListLastCommitted()[0], 50, false},
	} {
		if groups := host.ListReplacedTails([]EntryID{test.entry}, test.firstTermAfterLoss); slices.Contains(groups, testGroup) != test.isReplaced {
			t.Errorf("%s: replaced tails = %v, expected isReplaced = %t", name, groups, test.isReplaced)
		}
	}
}
