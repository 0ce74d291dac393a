package identity

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func startTransport(t *testing.T, node base.NodeID, options transport.Options) (_ *transport.Transport, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	options.Resolve = func(base.NodeID) string { return "" }
	started := transport.New(listener, options)
	started.SetIdentity("cluster", node)
	t.Cleanup(func() { _ = started.Close() })
	return started, listener.Addr().String()
}

func TestUnansweredLookupOfAnAbsentSeedDelaysNoAnnouncement(t *testing.T) {
	seed, seedAddress := startTransport(t, 2, transport.Options{})
	var announced atomic.Value
	addressMethod.Handle(seed, func(_ context.Context, from base.NodeID, received announcements) (announcements, error) {
		announced.Store(received[from])
		return nil, nil
	})
	lookupContext, endLookup := context.WithCancel(t.Context())
	errAbsent := errors.New("no such host")
	own, ownAddress := startTransport(t, 1, transport.Options{
		LookupHost: func(_ context.Context, host string) ([]string, error) {
			if host == "absent.test" {
				<-lookupContext.Done()
			}
			return nil, errAbsent
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != seedAddress {
				return nil, errAbsent
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	editor := topology.New("cluster", 1, "")
	editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{editor.AddNode(topology.Endpoint{Token: "own"})}))
	node := system.NewNode(system.Config{Endpoint: topology.Endpoint{PeerAddress: ownAddress}, JoinAddresses: []string{"absent.test:1", seedAddress}}, datadir.Identity{Token: "own"}, nil)
	node.Transport = own
	node.SetID(1)
	node.ResetTopology(editor.Topology)

	var announcer sync.WaitGroup
	defer announcer.Wait()
	defer endLookup()
	testkit.WaitUntil(t, "the running seed has an announcement", func() bool {
		announcer.Go(newAddressBook(node).announceAddress) // A call can time out on a busy machine.
		time.Sleep(20 * time.Millisecond)
		return announced.Load() == ownAddress
	})
}
