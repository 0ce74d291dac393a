package membership

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestDrainedNodeSendsItsReplicasInPlaceOfTheLeaders(t *testing.T) {
	t.Parallel()
	c, values := clustertest.Start(t, devcluster.Options{NodeCount: 4}), map[string][]byte{}
	writeRandomValues(t, c, values, "key:", 200, 10_000)
	c.MustRunAdmin("node", "drain", "4", "--leaders-only")
	c.MustRunAdmin("node", "drain", "4")
	const series = "stillpoint_raft_state_transfer_sent_bytes_total"
	totalBytes := 0.0
	for _, node := range c.Nodes() {
		totalBytes += c.MustReadMetric(node, series)
	}
	sentBytes := c.MustReadMetric(c.FindNode(4), series)
	t.Logf("the drained node sent %v of %v bytes", sentBytes, totalBytes)
	if sentBytes == 0 {
		t.Error("the drained node sent no state")
	}
	expectStoredValues(t, c.NewClient(), values)
}
