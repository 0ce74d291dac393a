package membership

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// A replacement cannot join without a coordinator, and only `shard recover` brings one back.
func TestRecoveryAcceptsTheAddressOfAServerThatWaitsToJoin(t *testing.T) {
	t.Parallel()
	c, servers := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 1}), createStoppedServers(t, 2).Nodes()
	survivor, replacement, unrelated := c.Nodes()[0], servers[0], servers[1]
	c.Nodes()[1].Kill()
	c.Nodes()[2].Kill()
	setSeeds(servers[:1], survivor)
	setSeeds(servers[1:], unrelated)
	c.Must(replacement.Start())
	c.Must(unrelated.Start())
	testkit.WaitUntil(t, "both servers to wait", func() bool {
		return countLogLines(replacement, "waiting to join") > 0 && countLogLines(unrelated, "waiting to join") > 0
	})
	recoverThrough := func(empty *devcluster.Node) error {
		_, err := c.Run(clustertest.NewContext(t), "shard", "recover", "--dry-run", "--admin", empty.AdminAddress+","+survivor.AdminAddress)
		return err
	}
	if err := recoverThrough(unrelated); err == nil || !strings.Contains(err.Error(), "has no node at") {
		t.Errorf("error with a server that waits for init = %v, expected a refusal of its address", err)
	}
	if err := recoverThrough(replacement); err != nil {
		t.Errorf("error with a server that waits for this cluster = %v, expected nil", err)
	}
}
