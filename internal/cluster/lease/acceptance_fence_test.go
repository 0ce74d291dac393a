package lease

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// startHolders returns a Holder for each node of current. The nodes answer pings, and renew no lease.
func startHolders(t *testing.T, current *topology.Topology) map[base.NodeID]*Holder {
	holders := map[base.NodeID]*Holder{}
	resolveAddress := func(id base.NodeID) string { return holders[id].Transport.GetAddress() }
	for _, listed := range current.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		node := system.NewNode(system.Config{}, datadir.Identity{Token: listed.Token}, nil)
		node.ResetTopology(current)
		node.Transport = transport.New(listener, transport.Options{Resolve: resolveAddress})
		node.Transport.SetIdentity(current.ClusterID, listed.ID)
		t.Cleanup(func() { node.Stop(); _ = node.Transport.Close() })
		health.Listen(node, func() *health.Monitor { return nil })
		holders[listed.ID] = NewHolder(node, health.NewProber(node), timeline.NewKeeper(node, 0))
	}
	return holders
}

// Release 0.3.1 has accepted a copy of the node that is down.
func TestLegacyAcceptanceFenceAppliesWhileItsAuthorIsSilent(t *testing.T) {
	const author, coordinator base.NodeID = 1, 2
	editor := placementtest.NewTopology(5).Edit()
	editor.RepositoryURL = t.TempDir()
	editor.UpdateNode(author, func(node *topology.Node) { node.IsDown, node.FailureTimeMillis = true, 1000 })
	original := editor.Topology
	holders := startHolders(t, original)
	holder, store := holders[coordinator], holders[coordinator].Witness.GetStore(original)
	// Each result of the coordinator's check is also its answer to a request for a lease.
	checkFence := func() error {
		holder.runHeadCheck(time.Now())
		return (&Grantor{holder: holder}).GetFenceError()
	}
	// A node that stays out fails pings, and keeps its port.
	holders[author].StaysOut.Store(true)
	if err := errors.Join(store.MarkCluster(t.Context()), checkFence()); err != nil {
		t.Fatalf("error without a fence = %v, expected nil", err)
	}

	if err := store.WriteValue(t.Context(), store.GetFenceName(), witness.NewFenceValue(system.ComputeVersionAfterCopy(original), 0, author)); err != nil {
		t.Fatal(err)
	}
	if checkErr, leaseErr := checkFence(), holder.askRepository(); !errors.Is(checkErr, errFenced) || !errors.Is(leaseErr, errFenced) {
		t.Fatalf("error of the coordinator = %v and of the repository = %v, expected errFenced", checkErr, leaseErr)
	}

	holders[author].StaysOut.Store(false)
	testkit.WaitUntil(t, "the coordinator to grant leases once the author answers", func() bool { return checkFence() == nil })

}
