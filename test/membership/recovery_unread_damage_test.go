package membership

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The damage is far from the shard's header, which is all that the plan reads.
func TestRecoveryEndsIfANodeFindsDamageInItsCut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	setPayment(t, c, "intact")
	c.MustCreateSnapshot()
	packPattern := filepath.Join(c.Repository, "data", "*", "n*")
	intactPaths, _ := filepath.Glob(packPattern)
	client, value := c.NewClient(), make([]byte, 100_000)
	for index := range 20 {
		_, _ = rand.Read(value) // It never fails.
		clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), fmt.Sprintf("{%s}%d", paymentKey, index), value, 0).Err() })
	}
	setPayment(t, c, "damaged")
	c.MustCreateSnapshot()
	c.FindLeader(paymentKey).Kill()
	paths, _ := filepath.Glob(packPattern)
	for _, path := range paths {
		if data, _ := os.ReadFile(path); len(data) > len(value) && !slices.Contains(intactPaths, path) {
			data[len(data)/2] ^= 1
			c.Must(os.WriteFile(path, data, 0o600))
		}
	}
	_, err := c.RunAdmin(clustertest.NewContext(t), "shard", "recover", "--yes")
	requireFailure(t, err, 1, "cannot be loaded from its cut")
	mustRecover(t, c)
	expectPayment(t, c, "intact")
}
