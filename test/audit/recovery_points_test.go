package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type recoveryWindow struct {
	EarliestTime time.Time `json:"earliest_time"`
	LatestTime   time.Time `json:"latest_time"`
}

// waitForRecoveryPoint returns the window once its newest point has exactly the expected keys.
func (a auditor) waitForRecoveryPoint(expected map[string]string) recoveryWindow {
	a.t.Helper()
	clustertest.WaitUntil(a.t, func() error { return a.checkDump(expected, "@now") })
	return clustertest.DecodeJSON[recoveryWindow](a.t, a.mustRun("window", "--json"))
}

func TestOperatorFindsTheLastGoodSecondAndTheLogRecordsTheRestore(t *testing.T) {
	t.Parallel()
	keys := generateKeys(t)
	cluster := clustertest.Start(t, devcluster.Options{
		ServerArguments: passToAllServers("--signing-key-file", keys("signing.key"), "--identity-file", keys("encryption.key")),
		InitArguments:   []string{"--recipient", keys("encryption.pub")},
	})
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	audit := auditor{t: t, repository: cluster.Repository, environment: []string{"STILLPOINT_PUBLIC_KEY=" + keys("signing.pub"), "STILLPOINT_IDENTITY_FILE=" + keys("encryption.key")}}
	client, ctx, start := cluster.NewClient(), clustertest.NewContext(t), time.Now().Format(time.RFC3339Nano)
	goodKeys := map[string]string{"acct:1": "70", "acct:2": "30"}
	cluster.Must(client.Set(ctx, "acct:1", 100, 0).Err())
	audit.waitForRecoveryPoint(map[string]string{"acct:1": "100"})
	cluster.Must(client.Do(ctx, "TXN", "pay:1", "INCRBY", "acct:1", -30, "INCRBY", "acct:2", 30).Err())
	audit.waitForRecoveryPoint(goodKeys)
	cluster.Must(client.Del(ctx, "acct:1").Err())
	window := audit.waitForRecoveryPoint(map[string]string{"acct:2": "30"})
	var values, selectors []string
	for line := range bytes.Lines(audit.mustRun("changes", "acct:1", "--from", start, "--to", window.LatestTime.Format(time.RFC3339Nano))) {
		change := clustertest.DecodeJSON[struct {
			CutTime string `json:"cut_time"`
			Value   string
			Deleted bool
		}](t, line)
		values, selectors = append(values, fmt.Sprint(change.Value, " ", change.Deleted)), append(selectors, "@"+change.CutTime)
	}
	if expected := []string{"100 false", "70 false", " true"}; !slices.Equal(values, expected) {
		t.Fatalf("changes = %q, expected %q", values, expected)
	}
	good := selectors[1]
	audit.expectDump(goodKeys, good)
	audit.expectFailure("no recovery point or snapshot", "dump", "@"+window.EarliestTime.Add(-1).Format(time.RFC3339Nano))
	audit.expectFailure("no COMPLETE snapshot", "dump", "latest")
	var point struct {
		ID      string
		CutTime string `json:"cut_time"`
	}
	for _, command := range []string{"verify", "show", "sum"} {
		mustSucceed(t, json.Unmarshal(audit.mustRun(command, good, "--json"), &point))
		if "@"+point.CutTime != good {
			t.Errorf("%s reports the cut time %s, expected %s", command, point.CutTime, good)
		}
	}

	bad := cluster.MustCreateSnapshot().ID
	cluster.MustRunAdmin("snapshot", "hold", good, "--reason", "incident")
	cluster.MustRunAdmin("restore", good, "--replace")
	cluster.MustRunAdmin("snapshot", "delete", bad)
	cluster.MustRunAdmin("snapshot", "hold", point.ID, "--reason", "incident", "--release")
	cluster.MustRunAdmin("snapshot", "retention", "--keep-last", "10")
	audit.expectDump(goodKeys, cluster.MustCreateSnapshot().ID)
	cluster.Kill()
	for _, event := range audit.expectLogged([][3]string{
		{"snapshot", bad}, {"hold", point.ID, "incident"}, {"restore", point.ID}, {"deletion", bad}, {"release", point.ID, "incident"}, {"policy"},
	}) {
		if event.User != "anonymous" {
			t.Errorf("event = %+v, expected the user anonymous", event)
		}
	}
	periodArguments := []string{"verify", "--from", start, "--interval", "30000d"}
	audit.mustRun(periodArguments...)
	if output := audit.expectFailure("gaps", "verify", "--from", time.Now().Add(-3*time.Hour).Format(time.RFC3339)); !bytes.Contains(output, []byte("no snapshot is recorded")) {
		t.Errorf("report = %s, expected a gap", output)
	}

	clusterID, _, _ := strings.Cut(bad, "-")
	mustSucceed(t, os.Remove(filepath.Join(audit.repository, "history", clusterID, "000000000002")))
	audit.expectFailure("history record 2", "log")
	audit.expectFailure("1 problems", periodArguments...)
}
