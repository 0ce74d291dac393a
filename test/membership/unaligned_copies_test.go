package membership

import (
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestKnownIssueCopiesFromDifferentInstantsHavePartialTransactions(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	keys := []string{findHashTag(c, 2), findHashTag(c, 1)}
	for _, node := range c.Nodes() {
		node.Pause()
		c.Must(os.CopyFS(node.DataDirectory+"-copy", os.DirFS(node.DataDirectory)))
		if node.Resume(); node.ID() == 1 {
			setAtomically(t, c, "1", keys...)
		}
	}
	c.KillNodes()
	for _, node := range c.Nodes() {
		c.Must(os.RemoveAll(node.DataDirectory))
		c.Must(os.Rename(node.DataDirectory+"-copy", node.DataDirectory))
	}
	c.Must(c.StartNodes())
	testkit.ExpectFailure(t, checkAtomicity(t, c, keys...))
}
