package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The other nodes run throughout, and lead groups in which they count the lost entries of the rolled-back ones.
func TestRolledBackLastReplicasWaitForAnAcceptance(t *testing.T) {
	t.Parallel()
	for _, options := range []devcluster.Options{{NodeCount: 3, ShardCount: 3, ReplicaCount: 1}, {NodeCount: 5, ShardCount: 5, ReplicaCount: 3}} {
		t.Run(fmt.Sprint(options.ReplicaCount, "Replicas"), func(t *testing.T) {
			t.Parallel()
			r := rollback{Cluster: clustertest.Start(t, options), t: t}
			r.writeKeys("old")
			shards := r.MustListShards()
			lostNodes := shards[len(shards)-1].Replicas
			nodes := slices.DeleteFunc(slices.Clone(r.Nodes()), func(node *devcluster.Node) bool { return !slices.Contains(lostNodes, node.ID()) })
			restoreVolumes := r.saveVolumes(nodes...)
			r.Must(r.StartNodes())
			r.writeKeys("new")
			r.MustCreateSnapshot()
			r.MustBecomeHealthy()
			restoreVolumes()
			for _, node := range nodes {
				r.Must(node.Start())
				waitForLog(t, node, "no intact disk is known to have one of its shards")
			}
			r.startUntilServing(func() { r.acceptDisks(nodes...) }, nodes...)

			expectValues := func() {
				client := r.NewClient()
				for index := range rollbackKeyCount {
					key, expected, value := fmt.Sprint("key:", index), "old", ""
					replicas := shards[base.FindShard(base.ComputeSlot([]byte(key)), len(shards))-1].Replicas
					if slices.ContainsFunc(replicas, func(id base.NodeID) bool { return !slices.Contains(lostNodes, id) }) {
						expected = "new"
					}
					clustertest.WaitUntil(t, func() (err error) {
						value, err = client.Get(t.Context(), key).Result()
						return err
					})
					if value != expected {
						t.Fatalf("%s on nodes %v = %q, expected %q", key, replicas, value, expected)
					}
				}
			}
			expectValues()
			r.MustBecomeHealthy()
			snapshotID := expectCut(t, r.Cluster, false)
			r.writeKeys("last")
			r.MustRunAdmin("restore", snapshotID, "--replace")
			expectValues()
			for _, node := range nodes {
				if paths := listQuarantine(node); len(paths) > 0 {
					t.Errorf("quarantine of node %d = %v, expected none", node.ID(), paths)
				}
			}
		})
	}
}
