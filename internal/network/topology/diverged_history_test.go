package topology

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// A voter takes the topology of a disk that was copied after the switch of a restore, while its system group continues
// from before the switch. The voter treats the error as damage, and quarantines its state.
func TestKnownIssueTopologyOfALaterCopyRejectsTheSystemGroupsDelta(t *testing.T) {
	initial := New("test", 1, "")
	initial.SetShard(SystemShard, &Shard{})
	initial.SetLayout(Layout{Generation: 1, Shards: [][]base.NodeID{{1}}})
	switched, forked := initial.Edit(), initial.Edit()
	switched.SetLayout(Layout{Generation: 2, Shards: [][]base.NodeID{{1}}})
	delta := forked.Edit().EncodeDelta(forked.Version)
	if _, err := forked.ApplyDelta(delta); err != nil {
		t.Fatal(err)
	}
	_, err := switched.ApplyDelta(delta)
	testkit.ExpectFailure(t, err)
}
