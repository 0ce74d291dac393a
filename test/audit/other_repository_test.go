package audit

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// expectTimeRefusals checks that the repository former refuses the current time and @now, and names the repository current.
func expectTimeRefusals(t *testing.T, former, current string, environment ...string) {
	t.Helper()
	for _, selector := range []string{"@now", "@" + time.Now().Format(time.RFC3339Nano)} {
		command := exec.Command(clustertest.BuildBinary(t), "snapshot", "dump", selector, "--repository", former)
		command.Env = append(command.Environ(), environment...)
		output, err := command.CombinedOutput()
		if err == nil || !strings.Contains(string(output), current) {
			t.Errorf("output for %s = %q, expected a refusal that names %s", selector, output, current)
		}
	}
}

func TestTimeIsRefusedInAFormerRepository(t *testing.T) {
	t.Parallel()
	cluster, current := clustertest.Start(t, devcluster.Options{NodeCount: 1}), filepath.Join(t.TempDir(), "current")
	lastID := cluster.MustCreateSnapshot().ID
	cluster.MustRunAdmin("snapshot", "settings", "--repository", current)
	expectTimeRefusals(t, cluster.Repository, current)
	writeKeys(t, cluster, map[string]string{"later": "1"})
	cluster.MustCreateSnapshot()
	expectTimeRefusals(t, cluster.Repository, current)
	cluster.MustRun("snapshot", "dump", lastID, "--repository", cluster.Repository)
	cluster.MustRun("snapshot", "dump", "@"+time.Now().Format(time.RFC3339Nano), "--repository", current)
}

func TestTimeIsRefusedAfterAMoveThatFollowsACrash(t *testing.T) {
	t.Parallel()
	cluster, current := clustertest.Start(t, devcluster.Options{NodeCount: 1}), filepath.Join(t.TempDir(), "current")
	cluster.MustCreateSnapshot()
	cluster.Nodes()[0].Kill()
	cluster.Must(cluster.Nodes()[0].Start())
	cluster.MustBecomeHealthy()
	cluster.MustRunAdmin("snapshot", "settings", "--repository", current)
	expectTimeRefusals(t, cluster.Repository, current)
}

func TestTimeIsRefusedOnceARepositoryThatFailedDuringAMoveReturns(t *testing.T) {
	t.Parallel()
	cluster, current := clustertest.Start(t, devcluster.Options{NodeCount: 1}), filepath.Join(t.TempDir(), "current")
	cluster.MustCreateSnapshot()
	offlinePath, linkPath := cluster.Repository+".offline", cluster.Repository+".link"
	cluster.Must(cluster.Nodes()[0].Terminate())
	cluster.Must(errors.Join(os.Rename(cluster.Repository, offlinePath), os.WriteFile(cluster.Repository, nil, 0o600), cluster.Nodes()[0].Start()))
	clustertest.WaitUntil(t, func() error {
		_, err := cluster.RunAdmin(t.Context(), "snapshot", "settings", "--repository", current)
		return err
	})
	cluster.MustCreateSnapshot()
	// The notice must also outlast the coordinator's term.
	cluster.Must(cluster.Nodes()[0].Terminate())
	cluster.Must(errors.Join(os.Symlink(offlinePath, linkPath), os.Rename(linkPath, cluster.Repository), cluster.Nodes()[0].Start()))
	clustertest.WaitUntil(t, func() error {
		if _, err := cluster.Run(t.Context(), "snapshot", "dump", "@now", "--repository", cluster.Repository); err == nil {
			return errors.New("@now selects the last cut of the former repository")
		}
		return nil
	})
	expectTimeRefusals(t, cluster.Repository, current)
}

func TestTimeIsRefusedAfterAMoveByACoordinatorWhoseClockIsAhead(t *testing.T) {
	t.Parallel()
	cluster, current := clustertest.Start(t, devcluster.Options{NodeCount: 3}, "faults"), filepath.Join(t.TempDir(), "current")
	registers := new(witness.Client).GetReaderStore(cluster.Repository, repository.Manifest{ID: cluster.MustCreateSnapshot().ID}.GetSeries())
	cluster.SetFaultPlan(cluster.FindCoordinator(), fault.Plan{ClockOffset: time.Hour})
	minClaimTime := time.Now().Add(time.Second)
	clustertest.WaitUntil(t, func() error {
		if claim, err := registers.ReadIncarnation(t.Context()); err != nil || claim.Time.Before(minClaimTime) {
			return errors.Join(err, fmt.Errorf("time of the claim = %v, expected at least %v", claim.Time, minClaimTime))
		}
		return nil
	})
	cluster.MustRunAdmin("snapshot", "settings", "--repository", current)
	writeKeys(t, cluster, map[string]string{"later": "1"})
	cluster.MustCreateSnapshot()
	expectTimeRefusals(t, cluster.Repository, current)
}
