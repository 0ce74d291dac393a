package pace

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	refusedWritesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_overload_refusals_total",
		Help: "Writes that were refused because a node or a shard was at its limit of writes in progress.",
	})
	delayedWritesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_admission_waits_total",
		Help: "Times that a connection waited because a node or a shard was at its limit of writes in progress.",
	})
)
