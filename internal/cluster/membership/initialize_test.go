package membership

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A server of an earlier release would ignore the mark, and serve the empty shards.
func TestInitialRestoreNeedsTheSupportOfEveryServer(t *testing.T) {
	request := InitRequest{ShardCount: 2, ReplicationFactor: 1, RepositoryURL: "/repository", AwaitsRestore: true}
	servers := []topology.Endpoint{{Token: "first", MaxClusterVersion: base.MaxClusterVersion}, {Token: "second", MaxClusterVersion: base.MaxClusterVersion}}
	if first, err := buildFirstTopology("cluster", servers, request); err != nil || !first.AwaitsInitialRestore() {
		t.Fatalf("first topology = %+v, %v; expected one that awaits its restore", first, err)
	}
	servers[1].MaxClusterVersion = base.ClusterVersion(base.FeatureInitialRestore) - 1
	if _, err := buildFirstTopology("cluster", servers, request); err == nil {
		t.Errorf("a server of cluster version %d was accepted", servers[1].MaxClusterVersion)
	}
}
