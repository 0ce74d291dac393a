package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// Release is an earlier release from which the upgrade rolls.
type Release struct {
	Name, Commit   string
	ClusterVersion base.ClusterVersion
}

// The releases from which the upgrade rolls.
var (
	Release021 = Release{"0.2.1", "d1f43de238824803c9aad349c1c79815c86247e3", 3}
	Release030 = Release{"0.3.0", "7d3558d65689896d202e6fcaa2600bda7b0e86fb", 4}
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
