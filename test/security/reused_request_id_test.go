package security

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreAndUndrainRefuseTheIDOfAnotherRequest(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	snapshotID, coordinator := cluster.MustCreateSnapshot().ID, cluster.FindCoordinator()
	sendRequest := func(path, body string) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+coordinator.AdminAddress+"/v1/"+path, strings.NewReader(body))
		cluster.Must(err)
		response, err := http.DefaultClient.Do(request)
		cluster.Must(err)
		defer func() { _ = response.Body.Close() }()
		text, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(text)
	}
	for _, step := range []struct {
		path, body     string
		expectedStatus int
	}{
		{"restore/start", fmt.Sprintf(`{"request_id":"first","snapshot_id":%q,"dry_run":true}`, snapshotID), http.StatusOK},
		{"restore/start", fmt.Sprintf(`{"request_id":"first","snapshot_id":%q}`, snapshotID), http.StatusConflict},
		{"nodes/drain", fmt.Sprintf(`{"request_id":"second","node":%d,"keeps_replicas":true}`, coordinator.ID()), http.StatusOK},
		{"nodes/undrain", fmt.Sprintf(`{"request_id":"second","node":%d}`, coordinator.ID()), http.StatusConflict},
	} {
		// The drain ends the term of its coordinator, so it may need a resend.
		clustertest.WaitUntil(t, func() error {
			status, text := sendRequest(step.path, step.body)
			if status == http.StatusServiceUnavailable {
				t.Logf("resending %s after %s", step.path, text)
				return fmt.Errorf("%s: %s", step.path, text)
			}
			if status != step.expectedStatus {
				t.Errorf("%s %s: status = %d (%s), expected %d", step.path, step.body, status, text, step.expectedStatus)
			}
			return nil
		})
	}
}
