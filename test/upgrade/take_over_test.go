//go:build external

package upgrade

import (
	"errors"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// That release reads no register of timelines.
func TestTakeOverFencesASourceOfRelease031(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, devcluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Release031), NodeCount: 1})
	client := source.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), "key", "value", 0).Err() })
	source.MustCreateSnapshot()
	source.KillNodes()
	successor := clustertest.Start(t, devcluster.Options{NodeCount: 1, Repository: source.Repository, InitArguments: []string{"--restore-from", "latest", "--take-over"}})
	if value, err := successor.NewClient().Get(t.Context(), "key").Result(); value != "value" {
		t.Errorf("value = %q with error %v, expected the restored one", value, err)
	}
	node := source.Nodes()[0]
	source.Must(node.Start())
	node.ExpectExit()
	clustertest.WaitUntil(t, func() error {
		if client.Set(t.Context(), "key", "lost", 0).Err() == nil {
			t.Fatal("the superseded cluster has acknowledged a write")
		}
		if !strings.Contains(node.ReadLogTail(1000), "gave up its data") {
			return errors.New("the node has not logged the fence")
		}
		return nil
	})
}
