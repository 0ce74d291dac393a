package security

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRelativeRepositoryAndMissingOrUnknownParametersAreRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	snapshotID := cluster.MustCreateSnapshot().ID
	workingDirectory, err := os.Getwd()
	cluster.Must(err)
	relativePath, err := filepath.Rel(workingDirectory, cluster.Repository)
	cluster.Must(err)
	for _, step := range []struct{ method, target, body string }{
		{http.MethodPost, "snapshots/settings", fmt.Sprintf(`{"repository":%q}`, relativePath)},
		{http.MethodPost, "restore/plan", fmt.Sprintf(`{"snapshot_id":%q,"repository":%q}`, snapshotID, relativePath)},
		{http.MethodPost, "snapshots/delete", `{}`},
		{http.MethodGet, "restore/wait?start_request_id=other", ""},
	} {
		clustertest.WaitUntil(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), step.method, "http://"+cluster.Nodes()[0].AdminAddress+"/v1/"+step.target, strings.NewReader(step.body))
			cluster.Must(err)
			response, err := http.DefaultClient.Do(request)
			cluster.Must(err)
			cluster.Must(response.Body.Close())
			if response.StatusCode == http.StatusServiceUnavailable {
				return fmt.Errorf("%s returned status 503", step.target)
			}
			if response.StatusCode != http.StatusBadRequest {
				t.Errorf("%s %s: status = %d, expected 400", step.target, step.body, response.StatusCode)
			}
			return nil
		})
	}
}
