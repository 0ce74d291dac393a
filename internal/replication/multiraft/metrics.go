package multiraft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	logSyncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stillpoint_raft_log_sync_seconds", Help: "Duration of one write and sync of the shared Raft log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
	})
	logWrittenBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_raft_log_written_bytes_total", Help: "Bytes written to the shared Raft log.",
	})
	logRetainedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_raft_log_retained_bytes", Help: "Size of the retained Raft log.",
	})
	applyQueueBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_raft_apply_queue_bytes", Help: "Size of the committed entries that await apply.",
	})
	roundIntervalSeconds = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_raft_round_interval_seconds", Help: "Time for which requests are collected into one round of replication.",
	})
	sentBatches = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_raft_sent_batches_total", Help: "Message batches sent to peers.",
	})
	electionsWon = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_raft_elections_won_total", Help: "Elections that this node won.",
	})
	nodeDelaySeconds = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_raft_node_delay_seconds", Help: "This node's share of a round trip to its peers, plus one sync of its log.",
	})
	isNodeSlow = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_raft_node_slow", Help: "1 while this node passes its leaderships on, because it is much slower than a peer.",
	})
	reliefTransfers = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_raft_relief_transfers_total", Help: "Transfers of leadership that this node began, away from itself while slow, or back to a peer that was slow.",
	}, []string{"direction"})
	transfersAway, transfersBack = reliefTransfers.WithLabelValues("away"), reliefTransfers.WithLabelValues("back")
	damagedReplicas              = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_raft_damaged_replicas_total", Help: "Replicas whose stored state was found corrupt.",
	})
)
