//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

const tableHeader = `| Case | Idle | Failed | p50, ms | p99, ms | Read p99, ms | Cuts complete; aborted | Elections | Resends per transfer | Send lag p99, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|---|`

// totals describes all servers over the measured period.
type totals struct {
	idleShare float64
	counters  map[string]float64
}

// readCounters sums each series of Stillpoint over nodes.
func readCounters(ctx context.Context, nodes []*devcluster.Node) (map[string]float64, error) {
	counters := map[string]float64{}
	for _, node := range nodes {
		text, err := node.ScrapeMetrics(ctx)
		if err != nil {
			return counters, err
		}
		for line := range strings.Lines(text) {
			series, field, _ := strings.Cut(strings.TrimSpace(line), " ")
			if value, err := strconv.ParseFloat(field, 64); err == nil {
				counters[strings.TrimPrefix(series, "stillpoint_")] += value
			}
		}
	}
	return counters, nil
}

func (t totals) countCuts(state string) float64 {
	label := fmt.Sprintf("{state=%q}", state)
	return t.counters["recovery_points_total"+label] + t.counters["snapshot_attempts_total"+label]
}

func formatRow(name, reportPath string, measured totals) (string, error) {
	encoded, err := os.ReadFile(reportPath)
	if err != nil {
		return "", err
	}
	var report workload.Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		return "", fmt.Errorf("parse %s: %w", reportPath, err)
	}
	writes := report.Writes.All
	return fmt.Sprintf("| %s | %.0f%% | %d | %.0f | %.0f | %.0f | %.0f; %.0f | %.0f | %.3f | %.0f | %d |",
		name, 100*measured.idleShare, report.FailedCount, float64(writes.P50), float64(writes.P99), float64(report.Reads.All.P99),
		measured.countCuts("COMPLETE"), measured.countCuts("FAILED"), measured.counters["raft_elections_won_total"],
		float64(report.RetryCount)/float64(max(writes.Count, 1)), float64(report.SendLag.P99), report.ViolationCount), nil
}
