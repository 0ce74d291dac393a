package cluster

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lirawell/stillpoint/internal/cluster/health"
)

var (
	partialMetric         = prometheus.NewDesc("stillpoint_cluster_partial_transactions", "1 while transactions are partial, and cuts are therefore PARTIAL.", nil, nil)
	topologyVersionMetric = prometheus.NewDesc("stillpoint_cluster_topology_version", "Version of this node's topology.", nil, nil)
	isCoordinatorMetric   = prometheus.NewDesc("stillpoint_cluster_is_coordinator", "1 on the coordinator, else 0.", nil, nil)
	quarantineMetric      = prometheus.NewDesc("stillpoint_cluster_quarantined_states", "Quarantined states in this node's data directory.", nil, nil)
	nodeCountMetric       = prometheus.NewDesc("stillpoint_cluster_nodes", "Nodes by state (up, down). Only the coordinator exports it.", []string{"state"}, nil)
	deadLinkMetric        = prometheus.NewDesc("stillpoint_cluster_dead_links", "Pairs of nodes that are up and cannot reach each other. Only the coordinator exports it.", nil, nil)
	shardCountMetric      = prometheus.NewDesc("stillpoint_cluster_shards",
		"Shards by state (all, unavailable, under_replicated, zone_dependent, moving). Only the coordinator exports it.", []string{"state"}, nil)
)

func (m *Member) registerMetrics() {
	m.Config.Metrics.MustRegister(metricsCollector{m})
}

// metricsCollector computes the cluster's gauges at each scrape.
type metricsCollector struct{ member *Member }

func (c metricsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{topologyVersionMetric, isCoordinatorMetric, quarantineMetric, nodeCountMetric, deadLinkMetric, shardCountMetric, partialMetric} {
		descriptions <- description
	}
}

func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	emit(topologyVersionMetric, int(c.member.GetTopology().Version))
	if states, err := c.member.Config.Directory.ListQuarantine(); err == nil {
		emit(quarantineMetric, len(states))
	}
	coordinator := c.member.GetCoordinator()
	if coordinator == nil {
		emit(isCoordinatorMetric, 0)
		return
	}
	emit(isCoordinatorMetric, 1)
	coordinator.WaitForReports(coordinator.Context())
	status, upCount := coordinator.GetStatus(), 0
	for _, node := range status.Nodes {
		if node.State == health.StateUp {
			upCount++
		}
	}
	emit(nodeCountMetric, upCount, "up")
	emit(nodeCountMetric, len(status.Nodes)-upCount, "down")
	emit(shardCountMetric, status.ShardCount, "all")
	emit(shardCountMetric, status.UnavailableShardCount, "unavailable")
	emit(shardCountMetric, status.UnderReplicatedShardCount, "under_replicated")
	emit(deadLinkMetric, len(status.DeadLinks))
	emit(shardCountMetric, status.RefusingShardCount, "refusing")
	emit(partialMetric, map[bool]int{true: 1}[status.HasPartialTransactions])
	emit(shardCountMetric, status.ZoneDependentShardCount, "zone_dependent")
	emit(shardCountMetric, status.MovingShardCount, "moving")
}
