package membership

import (
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestKnownIssueCopiesFromDifferentInstantsHavePartialTransactions(t *testing.T) {
	t.Parallel()
	// A peer stores the log position of node 1 periodically. If that falls between the copies, it exposes the older one.
	for range 10 {
		if c, keys := startFromUnalignedCopies(t); len(listQuarantine(c.Nodes()[0])) == 0 {
			testkit.ExpectFailure(t, checkAtomicity(t, c, keys...))
		}
	}
	t.Fatal("the copy of node 1 was found outdated in all 10 clusters")
}

// startFromUnalignedCopies copies node 1 before a transaction on keys, and the others after it. It returns
// once that node serves or is quarantined.
func startFromUnalignedCopies(t *testing.T) (c *clustertest.Cluster, keys []string) {
	c = startUnreplicatedCluster(t)
	keys = []string{findHashTag(c, 2), findHashTag(c, 1)}
	c.FindNode(1).Pause()
	for _, node := range c.Nodes() {
		c.Must(os.CopyFS(node.DataDirectory+"-copy", os.DirFS(node.DataDirectory)))
		if node.ID() == 1 {
			node.Resume()
			setAtomically(t, c, "1", keys...)
			killNodes(c, 3, 2, 1)
		}
	}
	for _, node := range c.Nodes() {
		c.Must(os.RemoveAll(node.DataDirectory))
		c.Must(os.Rename(node.DataDirectory+"-copy", node.DataDirectory))
	}
	c.Must(c.StartNodes())
	client := c.NewClient()
	testkit.WaitUntil(t, "node 1 to serve or to be quarantined", func() bool {
		return len(listQuarantine(c.Nodes()[0])) > 0 || client.Exists(t.Context(), keys[1]).Err() == nil
	})
	return c, keys
}
