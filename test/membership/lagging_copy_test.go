package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startWithOneShard returns five nodes, divided into those that have a replica of the only shard and the others.
func startWithOneShard(t *testing.T) (r rollback, replicaNodes, otherNodes []*devcluster.Node) {
	r = rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 1}), t: t}
	r.writeKeys("old")
	waitForStatus(t, r.Cluster, isSettled)
	replicas := r.MustListShards()[0].Replicas
	for _, node := range r.Nodes() {
		if slices.Contains(replicas, node.ID()) {
			replicaNodes = append(replicaNodes, node)
		} else {
			otherNodes = append(otherNodes, node)
		}
	}
	return r, replicaNodes, otherNodes
}

// No copy has seen a later state of lagging, and one of its peers is lost.
func TestShardContinuesFromItsLatestCopyBesideALostNode(t *testing.T) {
	t.Parallel()
	r, replicaNodes, otherNodes := startWithOneShard(t)
	earliest, lagging, latest, other := replicaNodes[0], replicaNodes[1], replicaNodes[2], otherNodes[0]
	r.KillNodes()
	restoreEarlier := r.saveVolumes(earliest, other)
	r.startUntilServing(func() { r.Must(r.StartNodes()) }, r.Nodes()...)
	r.Must(lagging.Terminate())
	r.writeKeys("latest")
	r.Must(latest.Terminate()) // It logs its commit index.
	r.KillNodes()
	restoreLater, startTime := r.saveVolumes(lagging, latest), time.Now()
	r.Must(r.StartNodes())
	r.waitForStartRecords(startTime)
	r.KillNodes()
	restoreEarlier()
	restoreLater()

	startNodes(r.Cluster, earliest, lagging, latest, other)
	for _, node := range []*devcluster.Node{earliest, lagging, latest, other} {
		waitForLog(t, node, "the disk was rolled back")
	}
	time.Sleep(2 * time.Second) // Each node gets the answers of the others.
	r.startUntilServing(func() { r.acceptDisks(earliest, lagging, other) }, earliest, lagging, other)
	time.Sleep(3 * time.Second) // The earlier copies are a majority, and could elect a leader.
	r.acceptDisks(latest)
	r.expectKeys("latest")
	waitUntilReady(t, latest)
}
