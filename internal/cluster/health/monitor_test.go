package health

import (
	"net"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestNodeThatStaysOutFailsPollsAndPings(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	editor, address := topology.New("cluster", 1, ""), listener.Addr().String()
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{editor.AddNode(topology.Endpoint{PeerAddress: address})}))
	node := system.NewNode(system.Config{}, datadir.Identity{}, nil)
	node.ResetTopology(editor.Topology)
	node.IsChecking.Store(true)
	node.Transport = transport.New(listener, transport.Options{})
	defer func() { _ = node.Transport.Close() }()
	Listen(node, func() *Monitor { return nil })
	(&system.Gossiper{Node: node}).Listen()
	for _, staysOut := range []bool{false, true} {
		node.StaysOut.Store(staysOut)
		_, pingErr := pingMethod.CallAddress(t.Context(), node.Transport, address, struct{}{})
		if pollErr := node.PollAddress(t.Context(), address); (pingErr != nil) != staysOut || (pollErr != nil) != staysOut {
			t.Errorf("StaysOut = %t: ping error = %v, poll error = %v", staysOut, pingErr, pollErr)
		}
	}
}
