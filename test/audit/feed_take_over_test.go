package audit

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestFeedFollowsATakeOverAndTheReturnToItsSource(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	addPayment := func(cluster *clustertest.Cluster, id string) string {
		client := cluster.NewClient()
		clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), "TXN", id, "INCRBY", id, 1).Err() })
		return cluster.MustCreateSnapshot().ID
	}
	firstID := addPayment(source, "first")
	consumer := auditor{t: t, repository: source.Repository}.newConsumer(firstID, map[string]string{"first": "1"})
	lines, _ := consumer.followFeed()
	consumer.applyLines(lines, addPayment(source, "second"), true)
	source.KillNodes()

	successor := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 3, Repository: source.Repository, InitArguments: []string{"--restore-from", "@now", "--take-over"}})
	successorID := addPayment(successor, "third")
	consumer.applyLines(lines, successorID, true)
	if shown := source.MustRun("snapshot", "show", "latest", "--repository", source.Repository, "--json"); !strings.Contains(string(shown), successorID) {
		t.Errorf("latest = %s, expected the snapshot %s of the cluster that has taken over", shown, successorID)
	}
	successor.KillNodes()

	source.MustRun("node", "accept-disk", "--data-dir", source.Nodes()[0].DataDirectory)
	source.Must(source.StartNodes())
	lastID := addPayment(source, "fourth")
	resumed := auditor{t: t, repository: source.Repository}.newConsumer(firstID, map[string]string{"first": "1"})
	resumed.applyLines(resumed.mustRunFeed("--from", firstID), lastID, true)
	consumer.applyLines(lines, lastID, true)
	for _, consumer := range []*feedConsumer{consumer, resumed} {
		if counts := consumer.commitCounts; len(counts) != 3 || counts["second"] != 1 || counts["third"] != 1 || counts["fourth"] != 1 || consumer.restoreCount != 2 || len(consumer.values) != 3 {
			t.Errorf("ids = %v and values = %v after %d restores, expected each later id once, and no key third after two restores", counts, consumer.values, consumer.restoreCount)
		}
	}
	node := successor.Nodes()[0]
	node.ExpectExit()
	successor.Must(node.Start())
	node.ExpectExit()
	select {
	case <-node.Exited():
	case <-clustertest.NewContext(t).Done():
		t.Error("the node of the superseded successor still runs")
	}
}
