package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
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

func TestHostNameOfAListedSeedCountsAsListed(t *testing.T) {
	current := topology.New("cluster", 1, "")
	self := topology.Endpoint{PeerAddress: "127.0.0.1:1"}
	id := current.AddNode(self)
	current.AddNode(topology.Endpoint{PeerAddress: "127.0.0.1:2"})
	current.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{id}))
	for seed, expected := range map[string]bool{"localhost:1": false, "localhost:2": false, "localhost:3": true} {
		book := addressBook{localNode: &localNode{config: Config{Endpoint: self, JoinAddresses: []string{seed}}}}
		book.id.Store(uint32(id))
		book.storeTopology(current.Topology)
		if actual := book.hasOnlyUnlistedSeeds(); actual != expected {
			t.Errorf("hasOnlyUnlistedSeeds() = %t with --join %s, expected %t", actual, seed, expected)
		}
	}
}
