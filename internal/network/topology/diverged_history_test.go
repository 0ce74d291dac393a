package topology

import (
	"bytes"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// A voter takes the topology of a disk that was copied after the switch of a restore, while its system group continues
// from before the switch.
func TestSkippedVersionsReplaceTheTopologyOfALaterCopy(t *testing.T) {
	initial := New("test", 1, "")
	initial.SetShard(SystemShard, NewShard([]base.NodeID{initial.AddNode(Endpoint{})}))
	initial.SetLayout(Layout{Generation: 1, Shards: [][]base.NodeID{{1}}})
	switched, continued := initial.Edit(), initial.Edit()
	switched.SetLayout(Layout{Generation: 2, Shards: [][]base.NodeID{{switched.AddNode(Endpoint{})}}})
	continued.SkipVersions(1)
	replaced, err := switched.ApplyDelta(continued.EncodeDelta(switched.Version))
	if err != nil || !bytes.Equal(replaced.EncodeDelta(0), continued.EncodeDelta(0)) {
		t.Errorf("topology = %+v with error %v, expected %+v", replaced, err, continued.Topology)
	}
}
