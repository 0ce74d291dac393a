package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func setOnNode(t *testing.T, node *devcluster.Node, key string) error {
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	return client.Set(t.Context(), key, "value", 0).Err()
}

// startShardOutsideSystemGroup returns a cluster whose only shard is on the first three of four nodes that are no voters.
func startShardOutsideSystemGroup(t *testing.T) (c *clustertest.Cluster, voters, others []base.NodeID) {
	c = clustertest.Start(t, devcluster.Options{NodeCount: 9, ShardCount: 1})
	voters = getStatus(t, c).SystemVoters
	for _, node := range c.Nodes() {
		if !slices.Contains(voters, node.ID()) {
			others = append(others, node.ID())
		}
	}
	for _, target := range others[:3] {
		if replicas := c.MustListShards()[0].Replicas; !slices.Contains(replicas, target) {
			source := slices.DeleteFunc(replicas, func(id base.NodeID) bool { return slices.Contains(others[:3], id) })[0]
			c.MustRunAdmin("shard", "move", "1", "--from", formatID(source), "--to", formatID(target))
		}
	}
	return c, voters, others
}

func TestRedirectNamesALeaderThatReturnedWithoutACoordinator(t *testing.T) {
	t.Parallel()
	c, voters, others := startShardOutsideSystemGroup(t)
	returning := []*devcluster.Node{c.FindNode(others[0]), c.FindNode(others[1])}
	for _, id := range others[:3] {
		c.Must(c.FindNode(id).Terminate())
		waitForStatus(t, c, func(status health.Status) bool { return findNode(status, id).State == health.StateDown })
	}
	clustertest.WaitUntil(t, func() error {
		if err := setOnNode(t, c.FindNode(others[3]), "key"); !strings.Contains(fmt.Sprint(err), "0 of 3 replicas") {
			return fmt.Errorf("expected all replicas to be down: %w", err)
		}
		return nil
	})
	killNodes(c, voters[:3]...)
	for _, node := range returning {
		c.Must(node.Start())
	}
	clustertest.WaitUntil(t, func() error {
		err := setOnNode(t, c.FindNode(others[3]), "key")
		if slices.ContainsFunc(returning, func(node *devcluster.Node) bool { return strings.HasSuffix(fmt.Sprint(err), node.ClientAddress) }) {
			return nil
		}
		return fmt.Errorf("expected a redirect to a returned node: %w", err)
	})
}

func TestMajorityOfAJustMovedShardRestartsAlone(t *testing.T) {
	t.Parallel()
	c, _, others := startShardOutsideSystemGroup(t)
	c.MustRunAdmin("shard", "move", "1", "--from", formatID(others[0]), "--to", formatID(others[3]))
	c.MustCreateSnapshot()
	c.KillNodes()
	for _, id := range others[2:] {
		c.Must(c.FindNode(id).Start())
	}
	clustertest.WaitUntil(t, func() error {
		if setOnNode(t, c.FindNode(others[2]), "key") == nil {
			return nil
		}
		return setOnNode(t, c.FindNode(others[3]), "key")
	})
}
