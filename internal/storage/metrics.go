package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	memtableBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_unflushed_bytes", Help: "Memory of the memtables.",
	})
	pinsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_pins", Help: "Open pins, of snapshot attempts and replica transfers.",
	})
	sublevelsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_level0_sublevels", Help: "Sorted runs in level 0 of the replica that has most, as of the last flush or compaction.",
	})
	flushedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_flushed_bytes_total", Help: "Memory of the memtables that were flushed.",
	})
	writtenBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_written_bytes_total", Help: "Bytes written by flushes, compactions and loaders.",
	})
	retainedBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_pinned_bytes", Help: "Memory of flushed memtables that pins still use.",
	})
	storedReadsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_file_reads_total", Help: "Reads of a key that was in neither a memtable nor the row cache.",
	})
	storedReadSecondsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_file_read_seconds_total", Help: "Time that those reads took.",
	})
	storedBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_sstable_bytes", Help: "Size of the sstables of all replicas.",
	})
	filterBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_filter_bytes", Help: "Memory of the loaded Bloom filters.",
	})
	changeLogBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_change_log_bytes", Help: "Size of the retained changes of all replicas.",
	})
	checkpointsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_checkpoints", Help: "Local checkpoints, from which a restore can start.",
	})
	checkpointBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_storage_checkpoint_bytes", Help: "Size of the sstables that only checkpoints retain.",
	})
	changeLogOverflowsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_change_log_overflows_total", Help: "Flushed changes that backup still needed, and that a limit of the change log has dropped.",
	})
	damagedGroupsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_damaged_replicas_total", Help: "Replicas in which a read, a compaction or the scrub found damage.",
	})
	scrubbedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_scrubbed_bytes_total", Help: "Bytes of sstables that the local scrub has read.",
	})
	stallSecondsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_storage_stall_seconds_total", Help: "Time that writers have waited for a flush.",
	})
)
