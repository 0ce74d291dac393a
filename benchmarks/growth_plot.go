package main

import (
	"os"
	"path/filepath"
	"slices"
)

var growthPanels = []struct{ title, figure string }{
	{"Transfer p99, ms", "transfer_p99_ms"}, {"GET p99, ms", "get_p99_ms"}, {"Barrier hold, ms", "snapshot_hold_ms"},
	{"Peak memory, MiB", "peak_rss_MiB"}, {"Open files", "open_files"}, {"Bytes written per stored byte", "write_amplification"},
}

// plotGrowth draws a bar chart of the latest figures of each size.
func (t *trial) plotGrowth(name string, keyCount float64) error {
	const columnCount, width, height, barWidth, barHeight = 3, plotWidth / 3, 170, 60, 100
	var d drawing
	d.addf(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12" text-anchor="middle">`, plotWidth, 2*height)
	d.addf(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	for index, panel := range growthPanels {
		d.addf(`<g transform="translate(%d %d)"><text x="%d" y="20" font-weight="bold">%s</text>`, index%columnCount*width, index/columnCount*height, width/2, panel.title)
		var values []float64
		for _, percentage := range growthPercentages {
			recorded := t.result.values[formatStage(percentage)+panel.figure]
			values = append(values, recorded[len(recorded)-1])
		}
		for column, value := range values {
			center, length := width/2+(column-1)*(barWidth+25), barHeight*value/max(slices.Max(values), 1e-9)
			d.addf(`<rect x="%d" y="%.1f" width="%d" height="%.1f" fill="#1d4ed8"/>`, center-barWidth/2, 145-length, barWidth, length)
			d.addf(`<text x="%d" y="%.1f">%s</text>`, center, 141-length, formatNumber(value))
			d.addf(`<text x="%d" y="160">%s M keys</text>`, center, formatNumber(keyCount*float64(growthPercentages[column])/1e8))
		}
		d.addf(`</g>`)
	}
	d.addf(`</svg>`)
	return os.WriteFile(filepath.Join(*imageDirectory, "growth-"+name+".svg"), []byte(d.String()), 0o644) //nolint:gosec // a public image
}
