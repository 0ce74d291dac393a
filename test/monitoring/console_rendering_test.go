//go:build external

package monitoring

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/server/console"
)

const markup = `<img src="x" id="injected">`

// buildResponses returns, by path, what a large cluster with two years of hourly snapshots answers.
func buildResponses() map[string]string {
	var nodes, snapshots []string
	for index := range 1000 {
		state, laggingCount := "UP", 0
		if index%400 == 50 {
			state = "DOWN"
		} else if index == 7 {
			laggingCount = 20
		}
		nodes = append(nodes, fmt.Sprintf(`{"id": %d, "client_address": "db%[1]d.invalid:7000", "admin_address": "db%[1]d.invalid:7002", "zone": "%c", "state": %q,
			"mode": "ACTIVE", "version": "0.2.0", "is_slow": %t, "leader_count": 16, "replica_count": 49, "lagging_replica_count": %d,
			"stored_bytes": 225e9, "disk_free_bytes": %de9}`, index+1, 'a'+index%3, state, index == 700, laggingCount, 1300-index))
	}
	for index := range 17520 {
		cutTime := time.Date(2026, 1, 1, index, 0, 0, 0, time.UTC).Format(time.RFC3339)
		snapshots = append(snapshots, fmt.Sprintf(`{"id": "jrl3cisb2qun-%06d-1a2b3c4d", "cut_time": %q, "kind": "scheduled", "uploaded_bytes": 9e11}`, index+1, cutTime))
	}
	const attemptFields = `"start_time": "2028-01-01T00:00:00Z", "coordinator": 1, "shard_count": 16384, "exported_shard_count": 0, "uploaded_bytes": 0`
	return map[string]string{
		"/v1/latency":            `{"time": "2028-01-01T00:00:10Z", "sampled_node_count": 16, "points": [], "pauses": [], "nodes": [{"id": 26, "has_answered": false}]}`,
		"/v1/snapshots/excluded": `[{"id": "corrupt", "cut_time": "2027-12-31T20:30:00.123456789Z", "kind": "scheduled", "uploaded_bytes": 1, "state": "DAMAGED"}]`,
		"/v1/restore/history":    fmt.Sprintf(`[{"id": 1, "state": "FAILED", "reason": %q, "user": "operator", "request": {}, "snapshot_id": "source", "start_time": "2027-12-31T23:30:00Z"}]`, markup),
		"/v1/load": `{"mean_cpu_cores": 2, "nodes": [{"id": 7, "cpu_cores": 3.9, "core_count": 4, "is_saturated": true, "writes_per_second": 9000}],
			"shards": [{"id": 99, "leader": 7, "writes_per_second": 8100}]}`,
		"/v1/hot-keys": fmt.Sprintf(`{"keys": [{"key": %q, "shard": 99, "writes_per_second": 8000}], "missing_nodes": [51],
			"users": [{"user": "loyalty", "commands_per_second": 20, "scanned_keys_per_second": 150000}]}`, markup+strings.Repeat("x", 100)),
		"/v1/snapshots/list": "[" + strings.Join(snapshots, ",") + "]",
		"/v1/status": fmt.Sprintf(`{"cluster_id": %q, "coordinator": 1, "replication_factor": 3, "shard_count": 16384, "unavailable_shard_count": 0,
			"under_replicated_shard_count": 147, "moving_shard_count": 147, "nodes": [%s], "writes": {"paused": true, "reason": %[1]q},
			"restore": {"state": "SAFETY_SNAPSHOT", "snapshot_id": "source", "staged_percent": 100, "staged_bytes": 9e13},
			"snapshots": {"interval": "0s", "damaged_count": 1, "missed_count": 2, "is_missed": true, "recovery_interval": "5s", "latest_cut_time": "2027-12-31T23:00:00Z",
				"earliest_point_time": "2027-12-31T00:00:05Z", "covered_time": "2028-01-01T00:00:05Z"}}`, markup, strings.Join(nodes, ",")),
		"/v1/snapshots/history": fmt.Sprintf(`[{"id": "deleted", "state": "COMPLETE", %s}, {"id": "corrupt", "state": "COMPLETE", %[1]s},
			{"id": "failed", "state": "FAILED", "reason": %q, "cause": "slow_member", "member": 701, %[1]s,
				"phases": [{"phase": "PREPARE", "start_ms": 0, "duration_ms": 12}, {"phase": "ACQUIRE", "start_ms": 12, "duration_ms": 40}]},
			{"id": "running", "state": "RUNNING", "pending_members": [701], "processed_bytes": 5e8, "total_bytes": 1e9, %[1]s,
				"phases": [{"phase": "EXPORT", "start_ms": 0, "duration_ms": 9000, "slowest": [{"node": 55, "duration_ms": 40}]}]}]`, attemptFields, markup),
	}
}

// This test serves the real page with generated API responses.
func TestConsoleRendersALargeCluster(t *testing.T) {
	t.Parallel()
	server := admin.NewServer(admin.Options{})
	console.HandleFiles(server)
	var lacksReadRole atomic.Bool
	for path, response := range buildResponses() {
		server.HandleHTTP("GET "+path, auth.RoleAny, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if path == "/v1/hot-keys" && lacksReadRole.Load() {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			_, _ = io.WriteString(writer, response)
		}))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })

	page := openConsole(t, listener.Addr().String())
	page.waitUntil(`count(".node") === 1000 && count(".node.down") === 3 && count("#node-details tbody tr") === 5`)
	page.waitUntil(`document.getElementById("nodes").offsetHeight < 250 && document.documentElement.scrollWidth <= innerWidth`)
	page.waitUntil(`/schedule off\s+2 missed/.test(getText("#next-snapshot")) && getText("#recovery-window").includes("24 h") && getText("#disk").includes("301 GB")`)
	page.waitUntil(`/Writes are paused.*Clients get LOADING.*20 of the 49 replicas.*Missed snapshot/s.test(getText("#activity"))`)
	page.waitUntil(`getText("#attempt-deleted").includes("deleted, or in a previous repository") && getText("#snapshot-count").includes("200 of 17,521")`)
	page.waitUntil(`getText("#timeline").includes("Waiting for node 701") && !/node\s55/.test(getText("#timeline"))`)
	page.waitUntil(`/7 \(saturated\).*1.95×/.test(getText("#busiest-nodes")) && /loyalty.*150,000/.test(getText("#busiest-users")) && getText("#busiest-shards").includes("8,100")`)
	page.waitUntil(`/not healthy\s+147 shards are under-replicated/.test(getText("#health")) && getText("#attempt-corrupt").includes("DAMAGED")`)
	page.waitUntil(`getText("#activity").includes("The last restore failed") && getText("#restore-1").includes("FAILED")`)
	page.waitUntil(`getText("#latency-scope").includes("no answer from node 26") && getText("#latency-note").includes("frozen")`)
	page.click("#attempt-failed", "")
	page.waitUntil(fmt.Sprintf(`["#timeline", "#cluster", "#activity", "#restores", "#busiest-keys"].every((selector) => getText(selector).includes(%q)) && count("#injected") === 0`, markup))
	page.waitUntil(`[...document.querySelectorAll(".scroll, #timeline")].every((element) => element.scrollWidth <= element.clientWidth)`)

	page.clickAcrossRefresh("node-1000")
	page.waitUntil(`getText("#node-details").includes("db1000.invalid") && location.hash === "#snapshot=failed&node=1000"`)
	page.waitUntil(`(getSelection().selectAllChildren(document.querySelector("#snapshots td")), true)`)
	page.waitForRefresh()
	page.waitUntil(`String(getSelection()).trim() === "2027-12-31 23:00:00"`)
	page.saveScreenshot("console-1000-nodes.png")
	if err := chromedp.Do(page.ctx, chromedp.SendKeys("#search", "2026-01-02 03")); err != nil {
		t.Fatal(err)
	}
	page.waitUntil(`count("#snapshots tbody tr") === 1 && getText("#snapshots a").includes("-000028-")`)
	for _, query := range []string{"damaged", "2027-12-31T20:30:00.123456789Z", "2027-12-31T20:30:00.123Z", "2027-12-31 20:30:00 UTC"} {
		page.waitUntil(fmt.Sprintf(`(search.value = %q, search.dispatchEvent(new Event("input")), count("#snapshots tbody tr") === 1 && count("#snapshot-corrupt .damaged") === 1)`, query))
	}

	lacksReadRole.Store(true)
	if err := chromedp.Do(page.ctx, chromedp.Reload()); err != nil {
		t.Fatal(err)
	}
	page.waitUntil(`getText("#busiest-keys").includes("role read") && count("#busiest-keys td") === 0 && count(".node") === 1000 && count("#error[hidden]") === 1`)

	_ = server.Close()
	page.waitUntil(`/data from \d{4}-\d\d-\d\d [\d:]+ UTC/.test(getText("#error")) && count('#error a[href^="http://db1.invalid:7002/"]') === 1`)
	page.waitUntil(`(scrollTo(0, 1e6), scrollY > 100 && document.getElementById("error").getBoundingClientRect().top === 0)`)
}
