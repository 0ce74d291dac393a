package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestTimeInALaterSeriesSelectsTheCutOfThatSeries(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	createSnapshot := func(fee string) (id, selector string) {
		writeKeys(t, cluster, map[string]string{"fee": fee})
		outcome := cluster.MustCreateSnapshot()
		return outcome.ID, "@" + outcome.CutTime.Format(time.RFC3339Nano)
	}
	oldID, oldTime := createSnapshot("10")
	createSnapshot("11")
	cluster.MustRunAdmin("snapshot", "settings", "--repository", t.TempDir())
	createSnapshot("12")
	cluster.MustRunAdmin("snapshot", "settings", "--repository", cluster.Repository)
	_, goodTime := createSnapshot("20")
	badID, _ := createSnapshot("999")
	for from, netChange := range map[string]string{goodTime: "-979", oldTime: "-989"} {
		output := cluster.MustRunAdmin("revert", "--from", from, "--to", "latest", "--prefix", "fee", "--dry-run", "--json")
		if expected := (revertResult{RevertedKeyCount: 1, NetChange: netChange}); clustertest.DecodeJSON[revertResult](t, output) != expected {
			t.Errorf("revert from %s = %s, expected %+v", from, output, expected)
		}
	}
	advice := "give --source-cluster " + repository.Manifest{ID: badID}.GetSeries()
	_, err := cluster.RunOnRepository(t.Context(), "snapshot", "get", goodTime, "fee", "--source-cluster", repository.Manifest{ID: oldID}.GetSeries())
	if err == nil || !strings.Contains(err.Error(), advice) {
		t.Errorf("error for the left series = %v, expected %q", err, advice)
	}
}
