package node

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// exportDiskMetrics reports the file system of the data directory at each scrape.
func (n *Node) exportDiskMetrics() {
	exportUsage := func(name, help string, selectBytes func(vfs.DiskUsage) uint64) {
		promauto.With(n.Environment.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			usage, err := n.Environment.FileSystem.GetDiskUsage(n.Config.DataDirectory)
			if err != nil {
				return math.NaN()
			}
			return float64(selectBytes(usage))
		})
	}
	exportUsage("stillpoint_disk_size_bytes", "Size of the data directory's file system.", func(usage vfs.DiskUsage) uint64 { return usage.TotalBytes })
	exportUsage("stillpoint_disk_available_bytes", "Free space of the data directory's file system.", func(usage vfs.DiskUsage) uint64 { return usage.AvailBytes })
	promauto.With(n.Environment.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "stillpoint_disk_nearly_full", Help: "1 while the lack of free space makes this node refuse writes."}, func() float64 {
		if n.Engine.IsNearlyFull() {
			return 1
		}
		return 0
	})
}
