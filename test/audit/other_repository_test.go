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

func TestFeedAsksAfterALostSiteWhoseReplacementHasAnotherRepository(t *testing.T) {
	t.Parallel()
	lost := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	writeKeys(t, lost, map[string]string{"first": "1"})
	firstID := lost.MustCreateSnapshot().ID
	consumer := auditor{t: t, repository: lost.Repository}.newConsumer(firstID, map[string]string{"first": "1"})
	lost.KillNodes()
	replacement := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	replacement.MustRunAdmin("restore", "@now", "--repository", lost.Repository)
	writeKeys(t, replacement, map[string]string{"second": "1"})
	lastID := replacement.MustCreateSnapshot().ID
	series := repository.Manifest{ID: lastID}.GetSeries()
	output, err := exec.Command(clustertest.BuildBinary(t), "feed", "--from", consumer.position, "--repository", lost.Repository).CombinedOutput()
	if err == nil || !strings.Contains(string(output), replacement.Repository) || !strings.Contains(string(output), series) {
		t.Errorf("the feed ended with %q and %v, expected a failure that names cluster %s and its repository", output, err, series)
	}
	consumer.repository = replacement.Repository
	consumer.applyLines(consumer.mustRunFeed("--from", consumer.position, "--from-repository", lost.Repository, "--source-cluster", series), lastID, true)
	if len(consumer.values) != 2 {
		t.Errorf("values = %v, expected first and second", consumer.values)
	}

	// Permissions do not stop root, so a file takes the name of the register.
	register := filepath.Join(lost.Repository, "witness", repository.Manifest{ID: firstID}.GetSeries(), "registers", "restores")
	lost.Must(errors.Join(os.RemoveAll(register), os.WriteFile(register, nil, 0o600)))
	if result := replacement.MustRunAdmin("restore", firstID, "--repository", lost.Repository, "--replace", "--json"); !strings.Contains(string(result), "the restore is not recorded in") {
		t.Errorf("result = %s, expected a warning that the source has no record of the restore", result)
	}
}
