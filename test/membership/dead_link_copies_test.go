package membership

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// A shard that stays down prevents the checksum round, which would end this state.
func TestKnownIssueVolumeSnapshotsServeHalfATransactionAcrossADeadLink(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	u.deleteRecords()
	for _, node := range u.Nodes() {
		u.restoreVolume(node, node.DataDirectory+"-copy")
	}
	earlierNodes := slices.DeleteFunc(slices.Clone(u.Nodes()), func(node *devcluster.Node) bool { return node == u.laterNode || node == u.unrelatedNode })
	startNodes(u.Cluster, earlierNodes...)
	client := u.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Exists(t.Context(), u.keys[1]).Err() })
	leader, err := client.MasterForKey(t.Context(), u.keys[1])
	u.Must(err)
	index := slices.IndexFunc(earlierNodes, func(node *devcluster.Node) bool { return node.ClientAddress == leader.Options().Addr })
	u.SetFaultPlan(earlierNodes[index], fault.Plan{Links: []fault.Link{{Peer: u.laterNode.ID(), DropPercent: 100}}})
	u.Must(u.laterNode.Start())
	testkit.ExpectFailure(t, checkAtomicity(t, u.Cluster, u.keys...), "^only .* of the transaction's keys .* exist$")
}
