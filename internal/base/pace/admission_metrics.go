package pace

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	refusedWritesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_overload_refusals_total",
		Help: "Writes that were refused because a node or a shard was at its limit of writes in progress.",
	})
	limitGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_admission_limit_transfers",
		Help: "Limit of the writes in progress on the node, in small transactions.",
	})
	delayGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "stillpoint_admission_delay_seconds",
		Help: "Delay of admitted writes: the recent mean, the target, and the base without a queue.",
	}, []string{"kind"})
	networkLimitGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_admission_network_limited",
		Help: "1 if a congested network set the limits at the last write.",
	})
	delayedWritesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_admission_waits_total",
		Help: "Times that a connection waited because a node or a shard was at its limit of writes in progress.",
	})
)

func (a *AdmissionController) updateGauges(now, targetDelay time.Duration) {
	limitGauge.Set(a.node.limit / TransferCost)
	delayGauges.WithLabelValues("mean").Set(a.node.lastDelay.Seconds())
	delayGauges.WithLabelValues("target").Set(targetDelay.Seconds())
	delayGauges.WithLabelValues("base").Set(a.node.baseDelay.Seconds())
	if a.isNetworkLimited(now) {
		networkLimitGauge.Set(1)
	} else {
		networkLimitGauge.Set(0)
	}
}
