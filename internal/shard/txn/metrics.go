package txn

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	outcomeCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_transactions_total", Help: "TXN requests that this node coordinated, by reply.",
	}, []string{"outcome"})
	committedCounter = outcomeCounters.WithLabelValues("committed")
	failedCounter    = outcomeCounters.WithLabelValues("failed")
	refusedCounter   = outcomeCounters.WithLabelValues("refused")
	unknownCounter   = outcomeCounters.WithLabelValues("unknown")

	conflictCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_conflicts_total", Help: "Transactions that met a locked key and were retried in shard order.",
	})
	suspensionCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_suspensions_total", Help: "Attempts that were given up in order to follow an earlier transaction of their connection.",
	})
	recoveredCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_recoveries_total", Help: "Orphaned intents that this node decided.",
	})
	reclaimedCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_ids_reclaimed_total", Help: "Transaction ids that this node deleted after the retention period.",
	})
)
