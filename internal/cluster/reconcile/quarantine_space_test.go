package reconcile

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestQuarantineIsRedundantOnlyWithACurrentMajority(t *testing.T) {
	listReplicas := func(nodes ...base.NodeID) (ids []base.ReplicaID) {
		for _, node := range nodes {
			ids = append(ids, base.NewReplicaID(1, node))
		}
		return ids
	}
	for name, test := range map[string]struct {
		incoming, outgoing, lagging []base.ReplicaID
		isServing, expected         bool
	}{
		"two current peers": {listReplicas(1, 2, 3), nil, nil, true, true},
		"follower":          {listReplicas(1, 2, 3), nil, nil, false, false},
		"lagging peer":      {listReplicas(1, 2, 3), nil, listReplicas(2), true, false},
		"two replicas":      {listReplicas(1, 3), nil, nil, true, false},
		"joint":             {listReplicas(1, 2, 4), listReplicas(1, 2, 3), listReplicas(2), true, false},
	} {
		status := multiraft.ReplicaStatus{VoterSets: [2][]base.ReplicaID{test.incoming, test.outgoing}, LaggingVoters: test.lagging, IsServing: test.isServing}
		if actual := hasCurrentMajorityWithout(status, 3); actual != test.expected {
			t.Errorf("%s: majority without node 3 = %t, expected %t", name, actual, test.expected)
		}
	}
}
