//go:build external

package security

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestCommandsSyncTheDirectoryOfARenamedFile(t *testing.T) {
	t.Parallel()
	cluster, directory := clustertest.Start(t, devcluster.Options{NodeCount: 1}), t.TempDir()
	for _, arguments := range [][]string{
		{"user", "add", "alice", "--roles", "read", "--users-file", filepath.Join(directory, "users")},
		{"snapshot", "dump", cluster.MustCreateSnapshot().ID, "--repository", cluster.Repository, "--output", filepath.Join(directory, "dump")},
	} {
		command := exec.CommandContext(t.Context(), "strace", append([]string{"-f", "-y", "-e", "trace=fsync,renameat,renameat2", clustertest.BuildBinary(t)}, arguments...)...)
		command.Env = []string{"STILLPOINT_NEW_PASSWORD=test-password"}
		trace, err := command.CombinedOutput()
		if err != nil || !regexp.MustCompile(`(?s)renameat.*fsync\(\d+<`+regexp.QuoteMeta(directory)+`>`).Match(trace) {
			t.Errorf("%s %s: %v; expected a sync of %s after the rename:\n%s", arguments[0], arguments[1], err, directory, trace)
		}
	}
}

func TestRootRefusesAnEmptyDirectoryOfAnotherUser(t *testing.T) {
	path := t.TempDir()
	if err := os.Chown(path, 65534, 65534); err != nil {
		t.Fatalf("the test needs root: %v", err)
	}
	if _, err := datadir.Lock(path); err == nil || !strings.Contains(err.Error(), "belongs to user 65534") {
		t.Errorf("error = %v, expected one that names the owner", err)
	}
}
