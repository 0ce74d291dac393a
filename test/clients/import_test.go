package clients

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestImportReproducesDumpThroughFailover(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	expected := []string{
		`{"key":"","value":""}`,
		`{"key":"=formula","value_base64":"+w=="}`,
		`{"key_base64":"/wA=","value_base64":"gA=="}`,
		`{"key":"session","value":"é\n","expires_at":"2100-01-01T00:00:00.123000000Z"}`,
		`{"key":"large","value":"` + strings.Repeat("x", 4<<20) + `"}`,
	}
	for index := range 100_000 {
		expected = append(expected, fmt.Sprintf(`{"key":"key:%d","value":"%d"}`, index, index))
	}
	lines := slices.Concat(
		[]string{`{"key":"session","value":"replaced"}`, `{"key":"key:99999","value":"replaced"}`, `{"key":"expired","value":"1"}`},
		expected,
		[]string{`{"key":"expired","value":"1","expires_at":"2001-01-01T00:00:00Z"}`, `{"key":"bad"}`, `{"key":"unread","value":"1"}`})
	path := filepath.Join(t.TempDir(), "input.jsonl")
	cluster.Must(os.WriteFile(path, []byte(strings.Join(lines, "\r\n")), 0o600))

	client, leader, result := cluster.NewClient(), cluster.FindLeader("key:0"), make(chan error, 1)
	go func() {
		_, err := cluster.RunAdmin(clustertest.NewContext(t), "import", path)
		result <- err
	}()
	clustertest.WaitUntil(t, func() error { return client.Get(t.Context(), "key:0").Err() })
	leader.Kill()
	if err, message := <-result, fmt.Sprintf("line %d: expected exactly one of the fields value", len(lines)-1); err == nil || !strings.Contains(err.Error(), message) {
		t.Fatalf("import error = %v, expected %q", err, message)
	}

	dump := cluster.MustRun("snapshot", "dump", cluster.MustCreateSnapshot().ID, "--repository", cluster.Repository)
	actual := strings.Split(string(bytes.TrimSpace(dump)), "\n")
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		t.Fatalf("the dump has %d lines and starts with %.100q, expected the %d imported lines", len(actual), actual[:min(4, len(actual))], len(expected))
	}

	copied := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	cluster.Must(os.WriteFile(path, cluster.MustRun("snapshot", "dump", "latest", "--format", "csv", "--repository", cluster.Repository), 0o600))
	copied.MustRunAdmin("import", path)
	digest, expectedDigest := copied.MustVerifySnapshot(copied.MustCreateSnapshot().ID).ContentDigest, cluster.MustVerifySnapshot("latest").ContentDigest
	if digest != expectedDigest {
		t.Errorf("digest after importing a CSV dump = %s, expected %s", digest, expectedDigest)
	}
}

func TestImportLoadsRDBAndCSV(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, IsSecured: true})
	rdbPath, csvPath := filepath.Join(clustertest.FindModuleRoot(t), "internal/tooling/importer/testdata/valkey.rdb"), filepath.Join(t.TempDir(), "input.csv")
	if _, err := cluster.RunAdmin(clustertest.NewContext(t), "import", rdbPath); err == nil || !strings.Contains(err.Error(), `key "stream" is a stream`) {
		t.Errorf("error = %v, expected it to name the stream", err)
	}
	cluster.MustRunAdmin("import", rdbPath, "--skip-unsupported")
	cluster.Must(os.WriteFile(csvPath, []byte("key,value,expires_at,expires_at_ms\nacct:1,500,,-1\nhold:1,5,2200-01-01 00:00:00,\n"), 0o600))
	cluster.MustRunAdmin("import", csvPath, "--time-zone", "UTC")
	client := cluster.NewClient()
	for key, expected := range map[string]string{"int16": "-300 false", "expiring": "1 true", "acct:1": "500 false", "hold:1": "5 true"} {
		if actual := fmt.Sprintf("%s %t", client.Get(t.Context(), key).Val(), client.TTL(t.Context(), key).Val() > 0); actual != expected {
			t.Errorf("value and presence of an expiry of %s = %q, expected %q", key, actual, expected)
		}
	}
}
