package identity

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

func TestRegisteredNodeRefusesTheTopologyOfACopy(t *testing.T) {
	n := &Guard{Node: &system.Node{Config: system.Config{Endpoint: topology.Endpoint{PeerAddress: "original"}}}}
	original := topology.New("cluster", 1, "")
	id := original.AddNode(n.Config.Endpoint)
	original.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{id}))
	n.SetID(id)
	n.ResetTopology(original.Topology)
	copied := original.Edit()
	copied.UpdateNode(id, func(node *topology.Node) { node.PeerAddress = "copy" })
	if err := errors.Join(Relocation{CopyTime: time.Unix(1, 0)}.buildUpdate().EditTopology(copied), n.checkSameCopy(copied.Topology)); err != nil {
		t.Fatalf("error before the registration = %v, expected nil", err)
	}
	n.IsRegistered.Store(true)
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

// The cluster has had the forks 10 and 20. Node 1 has stored the second, node 2 the first, and node 3 none.
// Node 4 was removed before both, and node 5 between them.
func TestOnlyServersOfTheSameForkHistoryAreAccepted(t *testing.T) {
	editor := topology.New("cluster", 1, "")
	for range 5 {
		editor.AddNode(topology.Endpoint{})
	}
	for index, forkID := range []int64{10, 20} {
		removed, next := base.NodeID(4+index), Relocation{MoveTime: time.UnixMicro(forkID)}
		editor.UpdateNode(removed, func(node *topology.Node) { node.Mode = topology.ModeRemoving })
		editor.RemoveNode(removed)
		recordFork(editor, next)
		if err := next.buildUpdate().EditTopology(editor); err != nil {
			t.Fatal(err)
		}
		history := readForkHistory(editor.Topology)
		history[len(history)-1].Nodes = []base.NodeID{base.NodeID(2 - index)}
		history.saveTo(editor)
	}
	for node, expected := range map[base.NodeID][]uint64{1: {20, 30}, 2: {10, 20, 30}, 3: {0, 10, 20, 30}, 4: {0}, 5: {10}} {
		accepted := slices.DeleteFunc([]uint64{0, 5, 10, 15, 20, 30}, func(forkID uint64) bool { return checkFork(editor.Topology, node, forkID) != nil })
		if !slices.Equal(accepted, expected) {
			t.Errorf("accepted forks of node %d = %v, expected %v", node, accepted, expected)
		}
	}
}

// A transport without CheckCaller states no address, like that of release 0.2. The caller equals a node of the
// callee's own cluster that was absent during its start at new addresses.
func TestKnownIssueCopyAcceptsCallsOfAnOriginalThatRunsRelease02(t *testing.T) {
	pingMethod := transport.Method[struct{}, struct{}]{Name: "test.ping", IsProbe: true}
	startTransport := func(id base.NodeID, options transport.Options) *transport.Transport {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		peers := transport.New(listener, options)
		t.Cleanup(func() { _ = peers.Close() })
		peers.SetIdentity("cluster", id)
		pingMethod.Handle(peers, func(context.Context, base.NodeID, struct{}) (struct{}, error) { return struct{}{}, nil })
		return peers
	}
	m := &Guard{Node: &system.Node{Context: t.Context()}}
	m.Transport = startTransport(1, transport.Options{
		CheckCaller: m.CheckCaller, CheckCallee: m.CheckCallee, MayBeCopy: m.MayBeCopy, GetForkID: m.GetForkID,
	})
	original := startTransport(2, transport.Options{Resolve: func(base.NodeID) string { return m.Transport.GetAddress() }})
	copied := topology.New("cluster", 1, "")
	for _, address := range []string{m.Transport.GetAddress(), ""} {
		copied.AddNode(topology.Endpoint{PeerAddress: address})
	}
	if err := (Relocation{CopyTime: time.Unix(1, 0)}).buildUpdate().EditTopology(copied); err != nil {
		t.Fatal(err)
	}
	m.ResetTopology(copied.Topology)
	var violation error
	if _, err := pingMethod.Call(t.Context(), original, 1, struct{}{}); err == nil {
		violation = errors.New("the copy has accepted a node whose address it has forgotten")
	}
	testkit.ExpectFailure(t, violation)
}
