package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestAuditorReadsCopiedRepositoryWithoutCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	original := auditor{t: t, repository: cluster.Repository}
	clustertest.WaitUntil(t, func() error { _, err := os.Stat(cluster.Repository); return err })
	if output := original.mustRun("list", "--json"); strings.TrimSpace(string(output)) != "[]" {
		t.Fatalf("list of a new repository = %s, expected []", output)
	}
	const binaryKey, binaryValue = "bin:\x00\xff", "\xfe\x00\n"
	accounts := generateAccounts("acct:", 1000)
	expected := map[string]string{"": "", binaryKey: binaryValue, "text": "é\"\n", "large": strings.Repeat("x", 4<<20), "removed": "1"}
	maps.Copy(expected, accounts)
	writeKeys(t, cluster, expected)
	startTime := time.Now()
	first, firstExpected := cluster.MustCreateSnapshot(), maps.Clone(expected)
	endTime := time.Now()

	client, ctx := cluster.NewClient(), clustertest.NewContext(t)
	expiryTime := time.Now().Add(time.Hour).Truncate(time.Millisecond)
	cluster.Must(client.Do(ctx, "TXN", "pay:1", "IFGE", "acct:900", 500, "INCRBY", "acct:900", -500, "INCRBY", "acct:1", 500).Err())
	cluster.Must(client.Do(ctx, "SET", "session", "open", "PXAT", expiryTime.UnixMilli()).Err())
	cluster.Must(client.Del(ctx, "removed").Err())
	expected["acct:900"], expected["acct:1"], expected["session"] = "400", "501", "open"
	delete(expected, "removed")
	second := cluster.MustCreateSnapshot()
	cluster.Kill()
	audit := original.copyRepository(t)
	mustSucceed(t, os.RemoveAll(cluster.Repository))
	filesBefore := readFiles(t, audit.repository)

	if ids := audit.listIDs(); !slices.Equal(ids, []string{first.ID, second.ID}) {
		t.Errorf("listed ids = %v, expected %s and %s", ids, first.ID, second.ID)
	}
	audit.expectDump(firstExpected, first.ID)
	audit.expectDump(expected, "latest")
	audit.expectDump(accounts, first.ID, "--prefix", "acct:")
	audit.expectDump(map[string]string{binaryKey: binaryValue}, first.ID, "--prefix-base64", base64.StdEncoding.EncodeToString([]byte("bin:\x00")))

	if value := audit.mustRun("get", "latest", base64.StdEncoding.EncodeToString([]byte(binaryKey)), "--base64"); string(value) != binaryValue {
		t.Errorf("binary value = %q, expected %q", value, binaryValue)
	}
	if line := clustertest.DecodeJSON[dumpLine](t, audit.mustRun("get", "latest", "session", "--json")); line.Value != "open" || line.ExpiresAt == nil || !line.ExpiresAt.Equal(expiryTime) {
		t.Errorf("session = %+v, expected it to expire at %v", line, expiryTime)
	}
	audit.expectFailure("is not in snapshot", "get", "latest", "removed")
	audit.expectFailure("is not in snapshot", "get", "latest", "pay:1")

	total := clustertest.DecodeJSON[struct {
		KeyCount int `json:"key_count"`
		Sum      string
	}](t, audit.mustRun("sum", "latest", "--prefix", "acct:", "--json"))
	if total.KeyCount != 1000 || total.Sum != "499500" {
		t.Errorf("total = %+v, expected 1000 keys with sum 499500", total)
	}
	if output := audit.mustRun("sum", "latest", "--prefix", "acct:998", "--prefix", "acct:997", "--prefix", "acct:998", "--json"); !bytes.Contains(output, []byte(`"1995"`)) {
		t.Errorf("total of repeated prefixes = %s, expected 1995", output)
	}
	for _, format := range []string{"jsonl", "csv", "parquet"} {
		path := filepath.Join(t.TempDir(), "accounts")
		summary := clustertest.DecodeJSON[struct {
			ID, SHA256 string
			RowCount   int `json:"row_count"`
		}](t, audit.mustRun("dump", "latest", "--prefix", "acct:", "--format", format, "--output", path, "--json"))
		if data, err := os.ReadFile(path); err != nil || summary.ID != second.ID || summary.RowCount != 1000 || summary.SHA256 != fmt.Sprintf("%x", sha256.Sum256(data)) {
			t.Errorf("%s: summary = %+v with error %v, expected 1000 rows of %s and the hash of the file", format, summary, err, second.ID)
		}
	}
	audit.expectFailure(`key "session" (4 bytes)`, "sum", "latest")
	audit.mustRun("sum", "latest", "--match", "acct:?99", "--match", "*t:[2-4]", "--prefix", "acct:999", "--expect", "5400")
	audit.expectFailure("the sum is 499500, expected -1", "sum", "latest", "--prefix", "acct:", "--expect", "-1")
	audit.expectFailure("no key", "sum", "latest", "--prefix", "account:", "--expect", "0")

	changes := map[string]string{}
	for _, change := range clustertest.DecodeJSON[struct {
		Changes []struct{ Key, Change string }
	}](t, audit.mustRun("diff", first.ID, "latest", "--json")).Changes {
		changes[change.Key] = change.Change
	}
	if expected := map[string]string{"acct:900": "changed", "acct:1": "changed", "session": "added", "removed": "removed"}; !maps.Equal(changes, expected) {
		t.Errorf("changes = %v, expected %v", changes, expected)
	}
	if lines := audit.mustRun("diff", first.ID, "latest", "--prefix", "acct:"); bytes.Count(lines, []byte("\n")) != 2 {
		t.Errorf("diff of the accounts = %s, expected 2 lines", lines)
	}

	shown := clustertest.DecodeJSON[struct {
		CutStartTime time.Time `json:"cut_start_time"`
		CutEndTime   time.Time `json:"cut_end_time"`
		Shards       []struct {
			LastSlot int `json:"last_slot"`
		}
	}](t, audit.mustRun("show", first.ID, "--json"))
	if !slices.IsSortedFunc([]time.Time{startTime, shown.CutStartTime, shown.CutEndTime, endTime}, time.Time.Compare) || len(shown.Shards) != 8 || shown.Shards[7].LastSlot != 16383 {
		t.Errorf("show = %+v, expected 8 shards and an interval between %v and %v", shown, startTime, endTime)
	}
	if !maps.EqualFunc(readFiles(t, audit.repository), filesBefore, bytes.Equal) {
		t.Error("reading changed the repository")
	}

	mustSucceed(t, os.Truncate(filepath.Join(audit.repository, "snapshots", first.ID+".manifest"), 10))
	if ids := audit.listIDs(); !slices.Equal(ids, []string{second.ID}) {
		t.Errorf("listed ids with a damaged manifest = %v, expected %s", ids, second.ID)
	}
	audit.expectDump(expected, "latest")
}
