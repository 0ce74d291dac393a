package identity

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// testServer is one node of a cluster of two, whose other node is at a silent address.
type testServer struct {
	*Guard
	address string
}

// startTestServer behaves like release 0.3.0 in its handshakes, unless checksCallers is set.
func startTestServer(t *testing.T, id base.NodeID, forkID uint64, checksCallers bool) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	address, editor := listener.Addr().String(), topology.New("cluster", 1, "")
	for node := range base.NodeID(2) {
		editor.AddNode(topology.Endpoint{Token: fmt.Sprint("token ", node+1), PeerAddress: "127.0.0.1:0"})
	}
	editor.ClusterVersion = base.ClusterVersion(base.FeatureStartClaims)
	editor.UpdateNode(id, func(node *topology.Node) { node.PeerAddress = address })
	editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{1, 2}))
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2}}})
	editor.SetDocument(topology.ForkHistoryKey, fmt.Appendf(nil, `[{"id":0},{"id":%d}]`, forkID))
	node := system.NewNode(system.Config{Endpoint: topology.Endpoint{PeerAddress: address}}, datadir.Identity{Token: editor.GetNode(id).Token}, nil)
	node.SetID(id)
	node.ResetTopology(editor.Topology)
	guard := newTestGuard(node)
	options := transport.Options{Resolve: guard.ResolveAddress}
	if checksCallers {
		options.GetCredentials, options.CheckCaller = guard.GetCredentials, guard.CheckCaller
	}
	node.Transport = transport.New(listener, options)
	node.Transport.SetIdentity("cluster", id)
	t.Cleanup(func() {
		node.Stop()
		_ = node.Transport.Close()
	})
	membership.NewJoiner(node, nil).Listen()
	return testServer{guard, address}
}

func TestOnlyTheOwnClusterRemovesOrRedirectsANode(t *testing.T) {
	for _, forkID := range []uint64{0, 7} {
		own, other := startTestServer(t, 1, 0, true), startTestServer(t, 2, forkID, false)
		addressMethod.Handle(other.Transport, func(_ context.Context, from base.NodeID, _ announcements) (announcements, error) {
			return nil, newRemovalError(other.GetTopology(), from)
		})
		own.addresses.exchangeWith(other.address, nil)
		own.VerifyAddress(2, other.address)
		if isRemoved, isRedirected := own.addresses.refusal.Load() != nil, own.ResolveAddress(2) == other.address; isRemoved != (forkID == 0) || isRedirected != (forkID == 0) {
			t.Errorf("a server with fork id %d has removed the node: %t, and replaced its peer: %t; expected both only for 0", forkID, isRemoved, isRedirected)
		}
	}
}

func TestHandshakeRefusesTheCopyOrTheOriginalOfTheCluster(t *testing.T) {
	for _, test := range []struct {
		callerForkID, calleeForkID  uint64
		sendsCredentials, isRefused bool
	}{{0, 0, true, false}, {7, 7, true, false}, {0, 7, true, true}, {7, 0, true, true}, {0, 0, false, false}, {0, 7, false, true}} {
		caller, callee := startTestServer(t, 1, test.callerForkID, test.sendsCredentials), startTestServer(t, 2, test.calleeForkID, true)
		if _, err := membership.Describe(t.Context(), caller.Transport, callee.address); errors.Is(err, transport.ErrOtherCluster) != test.isRefused || !test.isRefused && err != nil {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func TestOnlyAListedDirectoryOpensALane(t *testing.T) {
	t.Parallel()
	callee := startTestServer(t, 1, 0, true)
	for _, test := range []struct {
		node       base.NodeID
		token      string
		isListed   bool
		callerNode base.NodeID
	}{{2, "token 2", true, 2}, {2, "", true, 2}, {2, "forgotten", false, 0}, {3, "token 3", false, 3}} {
		caller := transport.Caller{Node: test.node, Credentials: transport.Credentials{Address: "127.0.0.1:0", Token: test.token}}
		node, callErr := callee.CheckCaller(caller)
		caller.CarriesData = true
		if _, laneErr := callee.CheckCaller(caller); node != test.callerNode || callErr != nil || (laneErr == nil) != test.isListed {
			t.Errorf("%+v: a call counts for node %d with error %v, and a lane has error %v", test, node, callErr, laneErr)
		}
	}
}

// An erasure needs the confirmation of a leader, so no replica is erased for that of another timeline either.
func TestHandshakeRefusesEveryCallOfAnotherTimeline(t *testing.T) {
	for _, test := range []struct {
		callerChain, calleeChain []string
		isRefused, isSuperseded  bool
	}{
		{[]string{"first"}, []string{"first"}, false, false},
		{nil, []string{"first"}, true, true},
		{[]string{"first"}, []string{"first", "second"}, true, true},
		{[]string{"first", "second"}, []string{"first"}, true, false},
		{[]string{"first"}, []string{"sibling"}, true, false},
	} {
		caller, callee := startTestServer(t, 1, 0, true), startTestServer(t, 2, 0, true)
		caller.Config.Directory = createUnnamedDirectory(t)
		for server, ids := range map[testServer][]string{caller: test.callerChain, callee: test.calleeChain} {
			for _, id := range ids {
				editor := server.GetTopology().Edit()
				editor.SetDocument(topology.TimelineChainKey, witness.GetChain(editor.Topology).WithEntry(witness.Timeline{ID: id}).Encode())
				editor.SetDocument(topology.TimelineKey, []byte(id))
				server.ResetTopology(editor.Topology)
			}
		}
		_, err := membership.Describe(t.Context(), caller.Transport, callee.address)
		isSuperseded, restarted := errors.Is(caller.CheckRefusal(err), system.ErrLost), timeline.NewKeeper(caller.Node, 0)
		requireNoError(t, restarted.LoadState())
		if isStored := restarted.GetSupersession() != nil; isStored != isSuperseded {
			t.Errorf("%+v: a restart finds the supersession: %t, expected %t", test, isStored, isSuperseded)
		}
		if (err != nil) != test.isRefused || isSuperseded != test.isSuperseded {
			t.Errorf("%+v: error = %v, and the caller is superseded: %t", test, err, isSuperseded)
		}
	}
}

func newTestGuard(node *system.Node) *Guard { return NewGuard(node, timeline.NewKeeper(node, 0)) }
