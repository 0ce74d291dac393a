package recovery

import (
	"context"
	"net"
	"slices"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestRefusedConnectionDoesNotProveThatANodeIsStopped(t *testing.T) {
	running, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer running.Close()
	const unusedAddress = "127.0.0.1:0" // It can always be bound.
	editor := topology.New("test", 3, "")
	for index, address := range []string{running.Addr().String(), "192.0.2.1:7001", "db3:7001", unusedAddress} {
		editor.Nodes = append(editor.Nodes, &topology.Node{ID: base.NodeID(index + 1), Endpoint: topology.Endpoint{PeerAddress: address, ClientAddress: unusedAddress, AdminAddress: unusedAddress}})
	}
	rejectConnection := func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	service := &Service{Config: Config{Dial: rejectConnection, Listen: net.Listen}}
	if silent, expected := service.listSilentNodes(t.Context(), editor.Topology, []base.NodeID{1, 2, 3, 4}), []base.NodeID{1, 2, 3}; !slices.Equal(silent, expected) {
		t.Errorf("silent nodes = %v, expected %v", silent, expected)
	}
}
