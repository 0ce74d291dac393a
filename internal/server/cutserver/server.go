// Package cutserver serves one cut of a repository to clients, read-only. It gives the front end of a
// node a cluster of one node and one shard, whose store reads the repository on demand.
package cutserver

import (
	"context"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/server/frontend"
)

const (
	nodeID base.NodeID = 1
	// clientMemoryBytes bounds the requests and replies of all connections.
	clientMemoryBytes = 512 << 20
)

// Serve answers the clients of listener from cut until ctx ends. Cluster clients connect to advertisedAddress.
func Serve(ctx context.Context, cut *contents.Snapshot, listener net.Listener, advertisedAddress string, security auth.Security) {
	editor := topology.New(cut.Manifest.ID, 1, "")
	editor.AddNode(topology.Endpoint{ClientAddress: advertisedAddress, PeerAddress: advertisedAddress})
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{nodeID}))
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{nodeID}}})
	cluster, store := singleNodeCluster{editor.Topology}, newStore(ctx, cut)
	server := frontend.NewServer(frontend.Config{
		Membership: cluster, FileSystem: vfs.NewMem(), CoveragePath: "scan-coverage", Security: security,
		Memory: memory.NewAccount(clientMemoryBytes), Logger: slog.Default(), IsReadOnly: true,
	})
	defer server.Close()
	server.Attach(cluster, store, store, nil)
	go server.Serve(listener)
	<-ctx.Done()
}

// singleNodeCluster implements frontend.Membership and frontend.Leadership for a topology that never changes.
type singleNodeCluster struct{ topology *topology.Topology }

func (c singleNodeCluster) GetTopology() *topology.Topology          { return c.topology }
func (singleNodeCluster) CheckReply() error                          { return nil }
func (singleNodeCluster) CheckServing() error                        { return nil }
func (singleNodeCluster) GetMissedPause() *lease.MissedPause         { return nil }
func (singleNodeCluster) GetID() base.NodeID                         { return nodeID }
func (singleNodeCluster) Changes() <-chan struct{}                   { return nil }
func (singleNodeCluster) GetServingTerm(base.GroupID) (uint64, bool) { return 1, true }
func (singleNodeCluster) GetLeader(base.GroupID) base.NodeID         { return nodeID }
func (singleNodeCluster) IsPeerUp(base.NodeID) bool                  { return true }
