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
	readCounter      = outcomeCounters.WithLabelValues("read")

	scheduleCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_transaction_attempts_total", Help: "Attempts of transactions across shards, by the order in which they requested their votes.",
	}, []string{"schedule"})
	attemptCounters = [...]prometheus.Counter{
		scheduleParallel:      scheduleCounters.WithLabelValues("parallel"),
		scheduleLinear:        scheduleCounters.WithLabelValues("linear"),
		scheduleContendedLast: scheduleCounters.WithLabelValues("contended_last"),
		scheduleAscending:     scheduleCounters.WithLabelValues("ascending"),
		scheduleStageLast:     scheduleCounters.WithLabelValues("stage_last"),
	}

	conflictCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_conflicts_total", Help: "Attempts that were given up because they waited for a locked key.",
	})
	suspensionCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_suspensions_total", Help: "Attempts that were given up in order to follow an earlier transaction of their connection.",
	})
	recoveredCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_recoveries_total", Help: "Attempts that this node took over from a lost coordinator.",
	})
	retiredBucketCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_id_buckets_retired_total", Help: "Buckets of transaction ids that this node dropped after the retention period.",
	})
	probeCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_probes_total", Help: "Intents whose outcome a read had to ask another shard for.",
	})
	readRoundCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_transaction_read_rounds_total", Help: "Rounds in which read-only transactions read their keys. Each takes at least two.",
	})
)
