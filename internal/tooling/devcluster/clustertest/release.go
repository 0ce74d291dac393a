package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
)

// Release is an earlier release.
type Release struct {
	Name, Commit   string
	ClusterVersion base.ClusterVersion
}

// The upgrade rolls only from Release031. A cluster of the others must stop for it.
var (
	Release021 = Release{"0.2.1", "d1f43de238824803c9aad349c1c79815c86247e3", 3}
	Release030 = Release{"0.3.0", "7d3558d65689896d202e6fcaa2600bda7b0e86fb", 4}
	Release031 = Release{"0.3.1", "feef6feed2320c7fd817e6d0169541eb53f9ad5c", 5}
)

// BuildRelease returns the path of cmd/stillpoint as release had it. The first
// call on a machine needs git, tar and the repository's history.
func BuildRelease(t testing.TB, release Release) string {
	t.Helper()
	path, err := buildCommit(FindModuleRoot(t), release.Commit, t.TempDir())
	if err != nil {
		t.Fatalf("build commit %s: %v", release.Commit, err)
	}
	return path
}

// MustUpgradeAllAtOnce stops every running node, and then starts all nodes with binary.
func (c *Cluster) MustUpgradeAllAtOnce(binary string) {
	c.t.Helper()
	var stops errgroup.Group
	for _, node := range c.Nodes() {
		if node.Command[0] = binary; node.IsRunning() {
			stops.Go(node.Terminate)
		}
	}
	c.Must(stops.Wait())
	c.Must(c.StartNodes())
	c.MustBecomeHealthy()
}

func buildCommit(moduleRoot, commit, sourceDirectory string) (string, error) {
	return buildInCache(commit, func(path string) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		archivePath := filepath.Join(sourceDirectory, "source.tar")
		for _, arguments := range [][]string{
			{"git", "-C", moduleRoot, "archive", "--output", archivePath, commit},
			{"tar", "-C", sourceDirectory, "-xf", archivePath},
			{"go", "build", "-C", sourceDirectory, "-buildvcs=false", "-race=false", "-o", path + ".new", "./cmd/stillpoint"},
		} {
			if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", arguments[0], err, output)
			}
		}
		return os.Rename(path+".new", path)
	})
}
