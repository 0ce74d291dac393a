package cluster

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestRegisteredNodeRefusesTheTopologyOfACopy(t *testing.T) {
	n := &localNode{config: Config{Endpoint: topology.Endpoint{PeerAddress: "original"}}}
	original := topology.New("cluster", 1, "")
	id := original.AddNode(n.config.Endpoint)
	original.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{id}))
	n.id.Store(uint32(id))
	n.storeTopology(original.Topology)
	copied := original.Edit()
	copied.UpdateNode(id, func(node *topology.Node) { node.PeerAddress = "copy" })
	if err := errors.Join(Relocation{CopyTime: time.Unix(1, 0)}.buildUpdate().EditTopology(copied), n.checkSameCopy(copied.Topology)); err != nil {
		t.Fatalf("error before the registration = %v, expected nil", err)
	}
	n.isRegistered.Store(true)
	if err := n.checkSameCopy(copied.Topology); !errors.Is(err, errTopologyOfCopy) {
		t.Errorf("error = %v, expected %v", err, errTopologyOfCopy)
	}
}

func TestSharedHostNameKeepsTheAddressesOfOtherServers(t *testing.T) {
	actual := removeOwnAliases([]string{"seeds:1", "127.0.0.1:1", "[::1]:1", "127.0.0.2:1"}, "127.0.0.1:1")
	if expected := []string{"127.0.0.2:1"}; !slices.Equal(actual, expected) {
		t.Errorf("aliases = %v, expected %v", actual, expected)
	}
}

// The caller equals a node of an original, whose counterpart a clone has removed.
func TestKnownIssueRemovedNodeThatMissedAMoveIsNotTold(t *testing.T) {
	moved := topology.New("cluster", 1, "")
	id, removed := moved.AddNode(topology.Endpoint{PeerAddress: "moved"}), moved.AddNode(topology.Endpoint{PeerAddress: "removed"})
	moved.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{id}))
	moved.RemoveNode(removed)
	if err := (Relocation{MoveTime: time.Unix(1, 0)}).buildUpdate().EditTopology(moved); err != nil {
		t.Fatal(err)
	}
	m := &Member{localNode: &localNode{}}
	m.addresses = &addressBook{localNode: m.localNode}
	m.storeTopology(moved.Topology)
	if err := m.CheckCaller(removed, "removed", m.GetForkID()); err != nil {
		t.Fatalf("error for a node that took part in the move = %v, expected nil", err)
	}
	testkit.ExpectFailure(t, m.CheckCaller(removed, "removed", 0))
}
