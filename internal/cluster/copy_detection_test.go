package cluster

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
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

func TestSharedHostNameKeepsTheAddressesOfOtherServers(t *testing.T) {
	actual := removeOwnAliases([]string{"seeds:1", "127.0.0.1:1", "[::1]:1", "127.0.0.2:1"}, "127.0.0.1:1")
	if expected := []string{"127.0.0.2:1"}; !slices.Equal(actual, expected) {
		t.Errorf("aliases = %v, expected %v", actual, expected)
	}
}

func TestQuarantinedServerIgnoresAnInvitationWithOtherSeeds(t *testing.T) {
	for seed, expected := range map[string]string{"original": "inviter", "copy": ""} {
		j := joiner{localNode: &localNode{
			config:     Config{Endpoint: topology.Endpoint{PeerAddress: "self"}, JoinAddresses: []string{"self", seed}},
			quarantine: []datadir.QuarantinedState{{Identity: datadir.Identity{ClusterID: "cluster"}}},
		}}
		j.receiveInvitation(describeRequest{InviterAddress: "inviter", ClusterID: "cluster", Seeds: []string{"original"}})
		if j.inviterAddress != expected {
			t.Errorf("inviterAddress = %q with seed %s, expected %q", j.inviterAddress, seed, expected)
		}
	}
}

func TestKnownIssueAdvertisedHostNameIsNotResolved(t *testing.T) {
	current := topology.New("cluster", 1, "")
	self := topology.Endpoint{PeerAddress: "localhost:1"}
	id := current.AddNode(self)
	current.AddNode(topology.Endpoint{PeerAddress: "localhost:2"})
	current.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{id}))
	book := addressBook{localNode: &localNode{config: Config{Endpoint: self, JoinAddresses: []string{"127.0.0.1:2"}}}}
	book.id.Store(uint32(id))
	book.storeTopology(current.Topology)
	var violation error
	if book.hasOnlyUnlistedSeeds() {
		violation = errors.New("the IP address of a listed node counts as unlisted")
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueQuarantinedOnlySeedOfACopyFollowsAnInvitation(t *testing.T) {
	j := joiner{localNode: &localNode{
		config:     Config{Endpoint: topology.Endpoint{PeerAddress: "self"}, JoinAddresses: []string{"self"}},
		quarantine: []datadir.QuarantinedState{{Identity: datadir.Identity{ClusterID: "cluster"}}},
	}}
	j.receiveInvitation(describeRequest{InviterAddress: "inviter", ClusterID: "cluster", Seeds: []string{"original"}})
	var violation error
	if j.inviterAddress != "" {
		violation = errors.New("the server follows the invitation of the original cluster")
	}
	testkit.ExpectFailure(t, violation)
}
