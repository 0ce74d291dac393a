package cluster

import (
	"errors"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Nodes a and b are relocating, and each list has a new address that the other lacks. Node a is the caller.
func TestRelocatingNodesThatNameEachOtherIgnoreTheirUnknownSeeds(t *testing.T) {
	for _, test := range []struct {
		name, callerJoin, calleeJoin string
		// movedNode is listed at another address. findingNode has found a third node at a new address.
		movedNode, findingNode  string
		isUnfinalized, expected bool
	}{
		{name: "each names the other", callerJoin: "b 8", calleeJoin: "a 9", expected: true},
		{name: "each names both", callerJoin: "a b 8", calleeJoin: "a b 9", expected: true},
		{name: "callee is a clone at a stale seed", callerJoin: "a b 8", calleeJoin: "b 9"},
		{name: "caller is a clone at a stale seed", callerJoin: "a 8", calleeJoin: "a b 9"},
		{name: "caller has moved", callerJoin: "b 8", calleeJoin: "a 9", movedNode: "a"},
		{name: "caller has found a moved node", callerJoin: "b 8", calleeJoin: "a 9", findingNode: "a"},
		{name: "callee has found a moved node", callerJoin: "b 8", calleeJoin: "a 9", findingNode: "b"},
		{name: "cluster version 2", callerJoin: "b 8", calleeJoin: "a 9", isUnfinalized: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			editor, books := topology.New("cluster", 1, ""), make(map[string]*addressBook)
			if editor.ClusterVersion = base.ClusterVersion3; test.isUnfinalized {
				editor.ClusterVersion--
			}
			for _, name := range []string{"a", "b"} {
				book := &addressBook{localNode: &localNode{transport: fakeSeed{isEmpty: true}.startTransport(t)}}
				book.config.Endpoint = topology.Endpoint{PeerAddress: book.transport.GetAddress(), Token: name}
				listed := book.config.Endpoint
				if name == test.movedNode {
					listed.PeerAddress = "127.0.0.1:1"
				}
				if name == test.findingNode {
					book.overrides = map[base.NodeID]addressOverride{3: {actual: "127.0.0.1:7"}}
				}
				book.id.Store(uint32(editor.AddNode(listed)))
				book.relocation.Store(&pendingRelocation{})
				book.transport.SetIdentity("cluster", book.GetID())
				books[name] = book
			}
			addresses := strings.NewReplacer("a", books["a"].transport.GetAddress(), "b", books["b"].transport.GetAddress())
			for name, join := range map[string]string{"a": test.callerJoin, "b": test.calleeJoin} {
				books[name].config.JoinAddresses = expandAddresses(addresses.Replace(join))
				books[name].storeTopology(editor.Topology)
			}
			instanceMethod.Handle(books["b"].transport, books["b"].handleInstance)
			_, err := books["a"].checkInstance(t.Context(), books["b"].transport.GetAddress())
			if (err == nil) != test.expected || err != nil && !errors.Is(err, errOtherInstance) {
				t.Errorf("checkInstance() = %v, expected acceptance = %t", err, test.expected)
			}
		})
	}
}
