//go:build external

package audit

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRevertSyncsAConflictBeforeItOverwritesTheKey(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	client, ctx := cluster.NewClient(), clustertest.NewContext(t)
	var ids []string
	for _, value := range []string{"good", "bad"} {
		cluster.Must(client.Set(ctx, "key", value, 0).Err())
		ids = append(ids, cluster.MustCreateSnapshot().ID)
	}
	cluster.Must(client.Set(ctx, "key", "later", 0).Err())
	path := filepath.Join(t.TempDir(), "conflicts")
	trace, err := exec.CommandContext(ctx, "strace", "-f", "-y", "-e", "trace=write,fsync,fdatasync", clustertest.BuildBinary(t), "revert", "--from", ids[0], "--to", ids[1],
		"--prefix", "key", "--overwrite", "--yes", "--conflicts-file", path, "--admin", cluster.Nodes()[0].AdminAddress).CombinedOutput()
	before, _, isOverwritten := strings.Cut(strings.ToLower(string(trace)), `\r\ntxn\r\n`)
	calls := regexp.MustCompile(`(write|sync)\(\d+<`+regexp.QuoteMeta(strings.ToLower(path))+`>`).FindAllStringSubmatch(before, -1)
	if err != nil || !isOverwritten || len(calls) < 2 || calls[len(calls)-2][1] != "write" || calls[len(calls)-1][1] != "sync" {
		t.Errorf("error = %v; expected a write and a sync of %s as its last calls before the TXN:\n%s", err, path, trace)
	}
}
