package security

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestAdminRequestDoesWhatItSaysOnceOrIsRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	first, second := cluster.MustCreateSnapshot().ID, cluster.MustCreateSnapshot().ID
	formatHold := func(id string) string { return fmt.Sprintf(`{"request_id":"ticket","id":%q,"reason":"audit"}`, id) }
	for index, step := range []struct {
		target, headerID, body string
		expectedStatus         int
	}{
		{"snapshots/delete?dry_run=true", "", fmt.Sprintf(`{"ids":[%q]}`, first), http.StatusBadRequest},
		{"snapshots/cancel", "", `{}]`, http.StatusBadRequest},
		{"nodes/drain", "", `{"request_id":"ticket","node":99}`, http.StatusBadRequest},
		{"snapshots/holds/add", "", formatHold(second), http.StatusOK},
		{"snapshots/holds/add", "", formatHold(second), http.StatusOK},
		{"snapshots/holds/add", "", formatHold(first), http.StatusConflict},
		{"snapshots/holds/remove", "", formatHold(second), http.StatusConflict},
		{"write-pause", "resume", `{"paused":false}`, http.StatusOK},
		{"write-pause", "pause", `{"paused":true,"reason":"second incident"}`, http.StatusOK},
		{"write-pause", "", `{"reason":"incident"}`, http.StatusBadRequest},
		{"write-pause", "resume", `{"paused":false}`, http.StatusOK},
		{"write-pause", "resume", `{"paused":false}`, http.StatusOK},
	} {
		var status int
		clustertest.WaitUntil(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+cluster.Nodes()[index%3].AdminAddress+"/v1/"+step.target, strings.NewReader(step.body))
			cluster.Must(err)
			request.Header.Set("Stillpoint-Request", step.headerID)
			response, err := http.DefaultClient.Do(request)
			cluster.Must(err)
			cluster.Must(response.Body.Close())
			status = response.StatusCode
			if status == http.StatusServiceUnavailable {
				return fmt.Errorf("%s returned status %d", step.target, status)
			}
			return nil
		})
		if status != step.expectedStatus {
			t.Errorf("step %d, %s %s: status = %d, expected %d", index, step.target, step.body, status, step.expectedStatus)
		}
	}
	if status := cluster.MustRunAdmin("status"); !strings.Contains(string(status), "second incident") {
		t.Errorf("the resent request has ended the later pause: %s", status)
	}
}

func TestConfigFileChangesNoStoredSetting(t *testing.T) {
	t.Parallel()
	cluster, path := clustertest.Start(t, devcluster.Options{NodeCount: 1}), filepath.Join(t.TempDir(), "config")
	cluster.MustRun("key", "generate", "--dir", path+".keys")
	cluster.Must(os.WriteFile(path, fmt.Appendf(nil, "interval = \"7m\"\nkeep-last = 7\nrecipient = %q\n", path+".keys/encryption.pub"), 0o600))
	expected := string(cluster.MustRunAdmin("snapshot", "settings"))
	for _, name := range []string{"settings", "schedule", "retention"} {
		cluster.MustRunAdmin("snapshot", name, "--config", path)
	}
	if actual := string(cluster.MustRunAdmin("snapshot", "settings")); actual != expected {
		t.Errorf("settings = %s, expected %s", actual, expected)
	}
}

func TestConcurrentEditsOfAUsersFileAreAllKept(t *testing.T) {
	t.Parallel()
	const userCount = 6
	binary, path := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "users")
	var edits errgroup.Group
	for index := range userCount {
		command := exec.CommandContext(t.Context(), binary, "user", "add", fmt.Sprint("user", index), "--roles", "read", "--users-file", path)
		command.Env = []string{"STILLPOINT_NEW_PASSWORD=test-password"}
		edits.Go(command.Run)
	}
	if err := edits.Wait(); err != nil {
		t.Fatal(err)
	}
	if accounts, err := auth.ReadAccounts(path); err != nil || len(accounts) != userCount {
		t.Errorf("the file has %d users, %v, expected %d", len(accounts), err, userCount)
	}
}
