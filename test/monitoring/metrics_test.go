// Package monitoring tests the metrics, the alert rules, the dashboard and the console.
package monitoring

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func readProjectFile(t *testing.T, name string) string {
	data, err := os.ReadFile(filepath.Join(clustertest.FindModuleRoot(t), name))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestRulesDashboardAndDocsNameOnlyExportedMetrics(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{ShardCount: 1000})
	client := cluster.NewClient()
	names := regexp.MustCompile(`stillpoint_[a-z_]+`).FindAllString(
		readProjectFile(t, "deploy/alerts.yml")+readProjectFile(t, "deploy/grafana-dashboard.json")+readProjectFile(t, "docs/monitoring.md"), -1)
	// A labeled counter has no series before its first increment, and the age of a fork none before a fork.
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == "stillpoint_snapshot_aborts_total" || name == "stillpoint_snapshot_fork_age_seconds"
	})
	// A barrier can follow its request by a second, so the writes continue throughout.
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			client.Set(t.Context(), "key", 1, 0)
		}
	})
	clustertest.WaitUntil(t, func() error {
		cluster.MustCreateSnapshot()
		cluster.MustRunAdmin("snapshot", "scrub")
		var all strings.Builder
		for _, node := range cluster.Nodes() {
			metrics, err := node.ScrapeMetrics(t.Context())
			if err != nil {
				return err
			}
			if seriesCount := strings.Count(metrics, "\nstillpoint_"); seriesCount > 400 {
				t.Fatalf("a node exports %d series with 1000 shards, expected at most 400", seriesCount)
			}
			all.WriteString(metrics)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^` + name + `(_bucket)?[ {]`).MatchString(all.String()) {
				return fmt.Errorf("no node exports %s", name)
			}
		}
		if !regexp.MustCompile(`stillpoint_write_latency_seconds_count\{window="barrier"\} [1-9]`).MatchString(all.String()) {
			return errors.New("no write was counted in the barrier window")
		}
		return nil
	})
}
