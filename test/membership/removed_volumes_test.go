package membership

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// waitForSavedRemovals returns once the topology on the disk of node lists removalCount removed nodes.
func waitForSavedRemovals(t *testing.T, node *devcluster.Node, removalCount int) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		payload, err := datadir.ReadChecksummedFile(vfs.Default, filepath.Join(node.DataDirectory, "current", "topology"))
		if err != nil {
			return err
		}
		saved, err := system.DecodeTopology(payload)
		if err == nil && len(saved.RemovedNodes) < removalCount {
			return errors.New("the saved topology lacks a removal")
		}
		return err
	})
}

// All nodes of the only shard are removed. Only a node without a replica has a volume snapshot from after that.
func TestKnownIssueRemovedNodesEraseTheLastReplicasOnTheirVolumeSnapshots(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 7, ShardCount: 1}), t: t}
	nodes := map[base.NodeID]*devcluster.Node{}
	for _, node := range r.Nodes() {
		nodes[node.ID()] = node
	}
	value := rand.Text()
	hasValue := func(node *devcluster.Node) bool { return hasFileWithText(t, node.DataDirectory, value) }
	r.writeKeys(value)
	sources := r.MustListShards()[0].Replicas
	r.KillNodes()
	restoreVolume := map[base.NodeID]func(){}
	for id, node := range nodes {
		restoreVolume[id] = r.saveVolumes(node)
	}
	startTime := time.Now()
	r.Must(r.StartNodes())
	r.MustBecomeHealthy()
	r.waitForStartRecords(startTime) // The earlier disks then wait, and form no cluster of their own.
	for _, id := range sources {
		nodes[id].ExpectExit()
		r.MustRunAdmin("node", "remove", formatID(id))
		waitForExit(t, nodes[id])
	}
	earlierNodes := slices.Concat(sources, r.MustListShards()[0].Replicas)
	for id, node := range nodes {
		if !slices.Contains(earlierNodes, id) {
			waitForSavedRemovals(t, node, len(sources))
			setSeeds(r.Nodes(), node) // Otherwise it depends on the placement whether a removed node calls it.
		}
	}
	r.KillNodes()
	for _, id := range earlierNodes {
		restoreVolume[id]()
	}
	if !slices.ContainsFunc(r.Nodes(), hasValue) {
		t.Fatal("no volume snapshot has the value")
	}

	startNodes(r.Cluster, r.Nodes()...)
	for _, id := range sources {
		nodes[id].ExpectExit()
		waitForExit(t, nodes[id])
	}
	var violation error
	if !slices.ContainsFunc(r.Nodes(), hasValue) {
		violation = errors.New("no disk has the value")
	}
	testkit.ExpectFailure(t, violation, "^no disk has the value$")
}
