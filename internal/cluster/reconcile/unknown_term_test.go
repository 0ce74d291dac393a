package reconcile

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestUnknownTermConfirmsAnErasureOnlyWithoutAStartFromCopies(t *testing.T) {
	// The copies have serials up to 3.
	const afterCopies = 3 + system.CopySerialGap
	for name, test := range map[string]struct {
		serial, lastSerial uint32
		expected           error
	}{
		"ordinary move":                      {1, 4, nil},
		"reverted move":                      {4, 4, nil},
		"hundreds of ordinary moves":         {1, 900, nil},
		"replica from after the start":       {afterCopies + 1, afterCopies + 2, nil},
		"replica that the copies list":       {1, afterCopies + 1, multiraft.ErrTermUnknown},
		"replica from after the copies":      {4, afterCopies, multiraft.ErrTermUnknown},
		"hundreds of moves after the copies": {900, afterCopies, multiraft.ErrTermUnknown},
		"coordinator of release 0.3.0":       {4, 3, multiraft.ErrTermUnknown},
	} {
		shard, replica := &topology.Shard{LastSerial: test.lastSerial}, base.NewReplicaID(test.serial, 5)
		if err := filterHistoryError(multiraft.ErrTermUnknown, shard, replica); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
		for _, expected := range [...]error{nil, multiraft.ErrDiverged, errNoLeader} {
			if err := filterHistoryError(expected, shard, replica); !errors.Is(err, expected) {
				t.Errorf("%s: error = %v, expected the unchanged %v", name, err, expected)
			}
		}
	}
}

// A recovery of the system group skips as many serials of every shard as a start from copies does.
func TestKnownIssueUnknownTermKeepsAReplicaAfterARecovery(t *testing.T) {
	editor, replica := placementtest.NewTopology(3).Edit(), base.NewReplicaID(1, 1)
	if err := filterHistoryError(multiraft.ErrTermUnknown, editor.GetShard(1), replica); err != nil {
		t.Fatalf("error before the recovery = %v, expected nil", err)
	}
	reform.RecoveryPlan{Shards: []reform.ShardRecovery{{ID: topology.SystemShard, Node: 1}}}.EditTopology(editor)
	testkit.ExpectFailure(t, filterHistoryError(multiraft.ErrTermUnknown, editor.GetShard(1), replica), "^the leader cannot tell")
}
