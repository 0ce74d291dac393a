package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestNewReplicasReceiveFromAllVoters(t *testing.T) {
	const groupCount = 6
	c := newScriptedCluster(t, groupCount)
	receiver, id := c.nodes[3], base.NewReplicaID(2, 4)
	for shard := range base.ShardID(groupCount) {
		group := base.NewGroupID(1, shard+1)
		must(t, receiver.CreateReplica(group, id, nil, CompleterFunc(func() {})))
		receiver.SetTarget(group, Target{Version: 1, Voters: append(listTestVoters(1, 2, 3), id)})
	}
	// The first group makes the receiver a peer of the other nodes.
	first := receiver.ordered[0]
	c.nodes[0].SetTarget(first.group, first.target)
	c.runFor(3 * time.Second)
	transferCounts := map[base.NodeID]int{}
	for _, r := range receiver.ordered[1:] {
		r.receiver.requestTransfer(Transfer{From: base.NewReplicaID(1, 1)})
		receiver.startTransfers()
		transferCounts[r.receiver.requested.From.Node()]++
	}
	if len(transferCounts) != 3 {
		t.Errorf("transfers by sender = %v, expected some from each voter although one leads all groups", transferCounts)
	}
}
