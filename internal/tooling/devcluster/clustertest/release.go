package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// previousReleaseCommit is release 0.2.1, from which the upgrade rolls.
const previousReleaseCommit = "d1f43de238824803c9aad349c1c79815c86247e3"

// BuildPreviousRelease returns the path of cmd/stillpoint as the previous release had it. The first
// call on a machine needs git, tar and the repository's history.
func BuildPreviousRelease(t testing.TB) string {
	t.Helper()
	path, err := buildCommit(FindModuleRoot(t), previousReleaseCommit, t.TempDir())
	if err != nil {
		t.Fatalf("build commit %s: %v", previousReleaseCommit, err)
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
