package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// The layout of a plot, in pixels. Each panel has a logarithmic latency axis.
const (
	plotWidth    = 900
	leftMargin   = 64
	rightMargin  = 16
	headerHeight = 30
	panelHeight  = 230
	areaTop      = 30
	areaHeight   = 160
	minMillis    = 0.1
	maxMillis    = 1000
)

// plotLines are the percentiles that every panel draws.
var plotLines = []struct {
	name, color string
	getValue    func(workload.Latency) workload.Millis
}{
	{"slowest", "#b8bcc2", func(l workload.Latency) workload.Millis { return l.Max }},
	{"p99", "#c2410c", func(l workload.Latency) workload.Millis { return l.P99 }},
	{"median", "#1d4ed8", func(l workload.Latency) workload.Millis { return l.P50 }},
}

// panel is the write latency of one run.
type panel struct {
	title  string
	report *workload.Report
}

func listPlotScenarios() []scenario {
	return []scenario{{"plots/snapshots", plotSnapshots}, {"plots/peers", plotPeers}}
}

func plotSnapshots(t *trial) error {
	config := newSnapshotSeries(mainRate)
	config.QuietDuration, config.SnapshotCount, config.SeriesInterval = 4*time.Second, 5, 50*time.Millisecond
	report, err := newStillpointPeer(mainCluster, clusterclient.Options{})(t, config)
	if err != nil {
		return err
	}
	title := fmt.Sprintf("%d nodes, %d shards, %d writes/s: one full snapshot, then incremental ones", mainCluster.NodeCount, mainCluster.ShardCount, mainRate)
	return writePlot("latency-across-snapshots.svg", panel{title, report})
}

func plotPeers(t *trial) error {
	config := newPeerSnapshotLoad()
	config.QuietDuration, config.SeriesInterval = 4*time.Second, 100*time.Millisecond
	var panels []panel
	for _, listed := range snapshotPeers {
		report, err := listed.run(t, config)
		if err != nil {
			return fmt.Errorf("%s: %w", listed.name, err)
		}
		panels = append(panels, panel{fmt.Sprintf("%s: %.0f writes/s, one full snapshot of %d keys", listed.name, config.Rate, config.KeyCount), report})
	}
	return writePlot("latency-peers.svg", panels...)
}

// drawing accumulates SVG elements.
type drawing struct{ strings.Builder }

func (d *drawing) addf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d, format+"\n", arguments...)
}

func writePlot(name string, panels ...panel) error {
	var d drawing
	height, seconds := headerHeight+len(panels)*panelHeight, 0.0
	d.addf(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12">`, plotWidth, height)
	d.addf(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	for index, line := range plotLines {
		d.addf(`<path d="M%d 16h18" stroke="%s" stroke-width="3"/><text x="%d" y="20">%s</text>`, leftMargin+90*index, line.color, leftMargin+90*index+24, line.name)
	}
	d.addf(`<path d="M350 9v14" stroke="#15803d"/><text x="358" y="20">barrier</text>`)
	d.addf(`<rect x="424" y="9" width="18" height="14" fill="#dcfce7"/><text x="448" y="20">export, from cut to COMPLETE</text>`)
	d.addf(`<text x="%d" y="20" text-anchor="end">write latency per %v</text>`, plotWidth-rightMargin, panels[0].report.Config.SeriesInterval)
	for _, current := range panels {
		seconds = max(seconds, current.report.Seconds)
	}
	for index, current := range panels {
		d.addf(`<g transform="translate(0 %d)">`, headerHeight+index*panelHeight)
		d.addPanel(current, seconds)
		d.addf(`</g>`)
	}
	d.addf(`</svg>`)
	if err := os.MkdirAll(*imageDirectory, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*imageDirectory, name), []byte(d.String()), 0o644) //nolint:gosec // a public image
}

func (d *drawing) addPanel(current panel, seconds float64) {
	getX := func(time float64) float64 { return leftMargin + time/seconds*(plotWidth-leftMargin-rightMargin) }
	getY := func(millis float64) float64 {
		return areaTop + areaHeight*math.Log(maxMillis/min(max(millis, minMillis), maxMillis))/math.Log(maxMillis/minMillis)
	}
	d.addf(`<text x="%d" y="20" font-weight="bold">%s</text>`, leftMargin, current.title)
	for _, snapshot := range current.report.Snapshots {
		start := getX(snapshot.CutSeconds)
		d.addf(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#dcfce7"/>`, start, areaTop, getX(snapshot.CompletionSeconds)-start, areaHeight)
		for _, barrier := range snapshot.BarrierSeconds {
			d.addf(`<path d="M%.1f %dv%d" stroke="#15803d"/>`, getX(barrier), areaTop, areaHeight)
		}
	}
	for millis := minMillis; millis <= maxMillis; millis *= 10 {
		d.addf(`<path d="M%d %.1fH%d" stroke="#e5e7eb"/><text x="%d" y="%.1f" text-anchor="end">%g ms</text>`, leftMargin, getY(millis), plotWidth-rightMargin, leftMargin-6, getY(millis)+4, millis)
	}
	for tick := 0.0; tick <= seconds; tick += math.Ceil(seconds / 15) {
		d.addf(`<text x="%.1f" y="%d" text-anchor="middle">%g s</text>`, getX(tick), areaTop+areaHeight+18, tick)
	}
	for _, line := range plotLines {
		var points []string
		for _, point := range current.report.Series {
			if point.Count > 0 {
				points = append(points, fmt.Sprintf("%.0f,%.0f", getX(point.StartSeconds+current.report.Config.SeriesInterval.Seconds()/2), getY(float64(line.getValue(point.Latency)))))
			}
		}
		d.addf(`<polyline fill="none" stroke="%s" stroke-width="1.3" points="%s"/>`, line.color, strings.Join(points, " "))
	}
}
