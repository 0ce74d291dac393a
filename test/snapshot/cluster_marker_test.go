package snapshot_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestSettingTheRepositoryRecreatesTheLostObjectOfTheCluster(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 10, "value")
	first := c.MustCreateSnapshot().ID
	c.Must(os.RemoveAll(filepath.Join(c.Repository, "clusters")))
	c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository)
	next := c.MustCreateSnapshot().ID
	c.expectListed(first, next)
	c.MustVerifySnapshot(next)
}
