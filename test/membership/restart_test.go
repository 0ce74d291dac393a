package membership

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func waitUntilReady(t *testing.T, node *devcluster.Node) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.AdminAddress+"/readyz", nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("/readyz of %s returned status %d", node.AdminAddress, response.StatusCode)
		}
		_ = response.Body.Close()
		return err
	})
}

// This test is not parallel, because the others' load can delay a write past its timeout.
func TestRollingRestartFailsNoWrite(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 16})
	writes := startLoad(t, c)
	for _, node := range c.Nodes() {
		c.Must(node.Terminate())
		writes.waitForWrites()
		c.Must(node.Start())
		waitUntilReady(t, node)
	}
	waitForStatus(t, c, func(status health.Status) bool {
		return isSettled(status) && !slices.ContainsFunc(status.Nodes, func(node health.NodeStatus) bool { return node.LeaderCount != 4 })
	})
	if err := writes.stop(); err != nil {
		t.Errorf("writes failed during the rolling restart:\n%v", err)
	}
	writes.verify()
}

func TestWholeClusterAndBareMajorityRestartUnaided(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	writes := startLoad(t, c)
	for _, nodes := range [][]*devcluster.Node{c.Nodes(), c.Nodes()[1:], c.Nodes()[:2], c.Nodes()} {
		// Each power loss is of the whole cluster. A node that was already down could not vouch for the others.
		c.Must(c.StartNodes())
		waitForStatus(t, c, isSettled)
		for _, node := range c.Nodes() {
			waitUntilReady(t, node)
		}
		c.KillNodes()
		for _, node := range nodes {
			c.Must(node.Start())
		}
		waitForStatus(t, c, func(status health.Status) bool { return status.UnavailableShardCount == 0 })
		writes.waitForWrites()
	}
	if status := waitForStatus(t, c, isSettled); len(status.Nodes) != 3 || status.Nodes[2].ID != 3 {
		t.Errorf("nodes = %+v, expected the original three", status.Nodes)
	}
	writes.verify()
}

func TestNodeKeepsItsIDAtNewAddresses(t *testing.T) {
	t.Parallel()
	c := startNamedCluster(t, devcluster.Options{}).Cluster
	writes, node := startLoad(t, c), c.Nodes()[2]
	node.Kill()
	firstPort := clustertest.ReservePorts(t, 2)
	for index, flag := range []string{"--client-address", "--peer-address"} {
		node.Command[slices.Index(node.Command, flag)+1] = "127.0.0.1:" + strconv.Itoa(firstPort+index)
	}
	c.Must(node.Start())
	waitForStatus(t, c, func(status health.Status) bool {
		moved := findNode(status, 3)
		return isSettled(status) && moved.ClientAddress == "127.0.0.1:"+strconv.Itoa(firstPort) && moved.LeaderCount > 0
	})
	writes.verify()
}

func TestRoutingFollowsAFailoverWithoutTheSystemGroup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 12, ShardCount: 12})
	// Three voters in different copysets take down the system group and no shard. The first one
	// leads shard 1, so that shard fails over while nothing can be committed centrally.
	shards, voters := c.MustListShards(), getStatus(t, c).SystemVoters
	var faultedNodes []base.NodeID
	for _, voter := range voters {
		if len(faultedNodes) < 3 && !slices.ContainsFunc(shards, func(shard devcluster.Shard) bool {
			return slices.Contains(shard.Replicas, voter) && slices.ContainsFunc(faultedNodes, func(faultedNode base.NodeID) bool { return slices.Contains(shard.Replicas, faultedNode) })
		}) {
			faultedNodes = append(faultedNodes, voter)
		}
	}
	if len(faultedNodes) != 3 {
		t.Fatalf("voters %v include only %v without a common shard, expected 3", voters, faultedNodes)
	}
	for _, id := range faultedNodes {
		c.FindNode(id).Pause()
	}
	for _, id := range faultedNodes {
		c.FindNode(id).Kill()
	}
	// Each survivor's slot map must name only live leaders, also for shards that it does not store.
	for _, node := range c.Nodes() {
		if !node.IsRunning() {
			continue
		}
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress})
		clustertest.WaitUntil(t, func() error {
			ranges, err := client.ClusterSlots(t.Context()).Result() //nolint:staticcheck // Clients route by this command.
			for _, slots := range ranges {
				if slices.ContainsFunc(faultedNodes, func(id base.NodeID) bool { return c.FindNode(id).ClientAddress == slots.Nodes[0].Addr }) {
					return fmt.Errorf("node %d maps slot %d to the dead node at %s", node.ID(), slots.Start, slots.Nodes[0].Addr)
				}
			}
			return err
		})
		c.Must(client.Close())
	}
	writes := startLoad(t, c)
	if err := writes.stop(); err != nil {
		t.Errorf("writes failed without the system group:\n%v", err)
	}
	writes.verify()
}
