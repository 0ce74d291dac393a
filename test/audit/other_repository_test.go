package audit

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestTimeIsRefusedInAFormerRepository(t *testing.T) {
	t.Parallel()
	cluster, current := clustertest.Start(t, devcluster.Options{NodeCount: 1}), filepath.Join(t.TempDir(), "current")
	lastID := cluster.MustCreateSnapshot().ID
	// The coordinator notes its first repository within a second, and a later claim shows that it has run for longer.
	registers := new(witness.Client).GetReaderStore(cluster.Repository, repository.Manifest{ID: lastID}.GetSeries())
	minClaimTime := time.Now().Add(2 * time.Second)
	clustertest.WaitUntil(t, func() error {
		if claim, err := registers.ReadIncarnation(t.Context()); err != nil || claim.Time.Before(minClaimTime) {
			return errors.Join(err, fmt.Errorf("time of the claim = %v, expected at least %v", claim.Time, minClaimTime))
		}
		return nil
	})
	cluster.MustRunAdmin("snapshot", "settings", "--repository", current)
	writeKeys(t, cluster, map[string]string{"later": "1"})
	cluster.MustCreateSnapshot()
	for _, selector := range []string{"@now", "@" + time.Now().Format(time.RFC3339Nano)} {
		// The notice can follow the end of the command that moves the cluster.
		clustertest.WaitUntil(t, func() error {
			output, err := exec.Command(clustertest.BuildBinary(t), "snapshot", "dump", selector, "--repository", cluster.Repository).CombinedOutput()
			if err == nil || !strings.Contains(string(output), current) {
				return fmt.Errorf("output for %s = %q, expected a refusal that names %s", selector, output, current)
			}
			return nil
		})
	}
	cluster.MustRun("snapshot", "dump", lastID, "--repository", cluster.Repository)
	cluster.MustRun("snapshot", "dump", "@"+time.Now().Format(time.RFC3339Nano), "--repository", current)
}
