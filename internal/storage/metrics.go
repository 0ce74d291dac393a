package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	tableBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_unflushed_bytes", Help: "Memory of the write-back tables.",
	})
	pinsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_pins", Help: "Open pins, of snapshot attempts and replica transfers.",
	})
	sublevelsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_level0_sublevels", Help: "Flush sweeps that wait for compaction, as of the last flush or compaction.",
	})
	flushedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_flushed_bytes_total", Help: "Memory of the write-back tables that were flushed.",
	})
	writtenBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_written_bytes_total", Help: "Bytes written by flushes, compactions and loaders.",
	})
	retainedBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_pinned_bytes", Help: "Memory of flushed write-back tables that pins still use.",
	})
	storedReadsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_file_reads_total", Help: "Reads of a key that was in neither a write-back table nor the row cache.",
	})
	storedReadSecondsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_file_read_seconds_total", Help: "Time that those reads took.",
	})
	stallSecondsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_stall_seconds_total", Help: "Time that writers have waited for a flush.",
	})
)
