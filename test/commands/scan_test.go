package commands

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const scanKeyCount = 2000

// scanNode adds the keys of a full SCAN of node to seen. It repeats a call that fails.
func scanNode(t *testing.T, node *devcluster.Node, options string, seen map[string]int) (callCount int) {
	client := dialNode(t, node)
	defer func() { _ = client.socket.Close() }()
	for cursor := "0"; cursor != "0" || callCount == 0; callCount++ {
		var reply resp.Reply
		clustertest.WaitUntil(t, func() error {
			reply = client.runPipeline("SCAN " + cursor + " " + options)[0]
			if reply.Kind == resp.KindError {
				return fmt.Errorf("SCAN %s: %s", cursor, reply)
			}
			return nil
		})
		cursor = string(reply.Elements[0].Text)
		for _, key := range reply.Elements[1].Elements {
			seen[string(key.Text)]++
		}
	}
	return callCount
}

// moveLedShard moves a shard, with its leadership, from a node that is not destination to
// destination. It returns the previous leader, which then has no replica of the shard.
func moveLedShard(t *testing.T, cluster *clustertest.Cluster, destination *devcluster.Node) *devcluster.Node {
	for _, shard := range cluster.MustListShards() {
		if shard.Leader != 0 && !slices.Contains(shard.Replicas, destination.ID()) {
			cluster.MustRunAdmin("shard", "move", fmt.Sprint(shard.ID), "--from", fmt.Sprint(shard.Leader), "--to", fmt.Sprint(destination.ID()))
			return cluster.FindNode(shard.Leader)
		}
	}
	t.Fatalf("node %d has a replica of every shard", destination.ID())
	return nil
}

func TestScanOfAllNodesIsCompleteWhileLeadersMove(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 12})
	writeKeys(t, cluster, scanKeyCount)
	first := cluster.Nodes()[0]
	restartNode := func(node *devcluster.Node) {
		cluster.Must(node.Restart())
		cluster.MustBecomeHealthy()
	}
	for _, test := range []struct {
		name string
		// moveLeaders runs after the first node was scanned.
		moveLeaders func()
	}{
		{"a move to the scanned node", func() { moveLedShard(t, cluster, first) }},
		{"a move and a restart of the previous leader", func() { restartNode(moveLedShard(t, cluster, first)) }},
		{"a drain of another node", func() { cluster.MustRunAdmin("node", "drain", fmt.Sprint(cluster.Nodes()[3].ID())) }},
	} {
		seen := map[string]int{}
		scanNode(t, first, "COUNT 70", seen)
		test.moveLeaders()
		for _, node := range cluster.Nodes()[1:] {
			scanNode(t, node, "COUNT 70", seen)
		}
		if len(seen) != scanKeyCount {
			t.Fatalf("across %s, the scan returned %d distinct keys, expected %d", test.name, len(seen), scanKeyCount)
		}
	}
}

func TestScanWithHashTagVisitsOnlyMatchingKeys(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	writeKeys(t, cluster, scanKeyCount)
	for pattern, expected := range map[string]struct{ keyCount, maxCallCount int }{
		"{tag}key:19?":    {5, 7}, // 55 keys have the literal prefix.
		`\{tag\}key:199*`: {6, 1},
		"{other}*":        {0, 1},
		"{t?g}key:199*":   {6, scanKeyCount/10 + 1},
	} {
		seen := map[string]int{}
		callCount := scanNode(t, cluster.Nodes()[0], "MATCH "+pattern, seen)
		if len(seen) != expected.keyCount || callCount > expected.maxCallCount {
			t.Errorf("MATCH %s returned %d keys in %d calls, expected %+v", pattern, len(seen), callCount, expected)
		}
	}
}

func TestClusterScanReturnsEachKeyOnceThroughFailovers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	writeKeys(t, cluster, scanKeyCount)
	client, seen, returnedCount := cluster.NewClient(), map[string]bool{}, 0
	for cursor, callCount := "0", 0; cursor != "0" || callCount == 0; callCount++ {
		if callCount%15 == 14 {
			leader := cluster.FindLeader(cursor)
			leader.Kill()
			cluster.Must(leader.Start())
		}
		var reply []any
		clustertest.WaitUntil(t, func() (err error) {
			reply, err = client.Do(t.Context(), "CLUSTERSCAN", cursor, "COUNT", 50).Slice()
			return err
		})
		cursor = reply[0].(string)
		for _, key := range reply[1].([]any) {
			seen[key.(string)] = true
			returnedCount++
		}
	}
	if len(seen) != scanKeyCount || returnedCount != scanKeyCount {
		t.Fatalf("CLUSTERSCAN returned %d keys, of which %d are distinct, expected %d", returnedCount, len(seen), scanKeyCount)
	}

	cluster.MustBecomeHealthy()
	clustertest.WaitUntil(t, func() error {
		leader := dialNode(t, cluster.FindLeader("{tag}"))
		option := " COUNT 5000 SLOT " + strings.TrimPrefix(leader.runPipeline("CLUSTER KEYSLOT tag")[0].String(), ":")
		cursor := leader.runPipeline("CLUSTERSCAN 0" + option)[0].Elements[0].Text
		return leader.checkReply("CLUSTERSCAN "+string(cursor)+option+" MATCH *:199?", `*["0" *["{tag}key:1991" "{tag}key:1993" `)
	})
}
