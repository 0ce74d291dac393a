package membership

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPauseIsNotConfirmedWhileAFormerRepositoryLacksItsFence(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.MustCreateSnapshot()
	c.Must(os.Rename(c.Repository, c.Repository+".volume"))
	c.MustRunAdmin("snapshot", "settings", "--repository", filepath.Join(c.Directory, "next-repository"))
	c.MustCreateSnapshot()
	coordinator := c.FindCoordinator()
	c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return node != coordinator })].Kill()
	_, err := c.RunAdmin(clustertest.NewContext(t), "pause-writes")
	requireFailure(t, err, 1, "former repository")
}
