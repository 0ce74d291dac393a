package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRebuildWithoutSpaceErasesOnlyRedundantQuarantinedData(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	node, peer := c.Nodes()[2], c.Nodes()[1]
	oldID := node.ID()
	c.Must(errors.Join(c.NewClient().Set(t.Context(), "key", "value", 0).Err(), node.Terminate()))
	c.Must(os.RemoveAll(filepath.Join(node.DataDirectory, "current", "identity")))
	// The sleep keeps the lack of space from being noticed before the peer is down.
	node.Environment = append(slices.Clone(node.Environment),
		fmt.Sprintf(`%s={"points":[{"name":"transfer.space","action":"sleep"},{"name":"transfer.space","action":"fail"}]}`, fault.PlanVariable))
	c.Must(node.Start())
	waitForLog(t, node, "fault triggered")
	hasEngine := func() bool {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "quarantine", "*", "engine"))
		return len(paths) > 0
	}
	peer.Kill()
	c.SetFaultPoints(node, fault.Point{Name: "transfer.space", Action: fault.ActionFail})
	time.Sleep(5 * time.Second)
	if !hasEngine() {
		t.Fatal("the quarantined engine was erased while its shards had no majority")
	}
	c.Must(peer.Start())
	testkit.WaitUntil(t, "the quarantined engine is erased", func() bool { return !hasEngine() })
	waitForLog(t, node, "its rebuild needs the space")
	c.SetFaultPoints(node)
	waitUntilReplaced(t, c, oldID, 3)
	waitUntilQuarantineIsErased(t, node)
}
