package frontend

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The values of the label "type".
const (
	typeRead = iota
	typeWrite
	typeTransaction
	typeOther
	commandTypeCount
)

// The values of the label "reason".
const (
	reasonConnectionLimit = "connection_limit"
	reasonMemoryLimit     = "memory_limit"
	reasonIdleTimeout     = "idle_timeout"
	reasonWriteTimeout    = "write_timeout"
	reasonProtocolError   = "protocol_error"
	reasonKilled          = "killed"
)

var (
	connectionGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_client_connections", Help: "Open client connections.",
	})
	readLatencyHistogram = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stillpoint_read_latency_seconds", Help: "Time from reading a read request to its reply. Reads that are answered together count once.",
		Buckets: prometheus.ExponentialBuckets(125e-6, 2, 16),
	})
	commandCounter = newCounterVector("stillpoint_client_commands_total", "Answered commands. Rejected and redirected commands have the type other.", "type")
	errorCounter   = newCounterVector("stillpoint_client_errors_total", "Error replies by error code.",
		"code", "MOVED", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "WRONGPASS")
	disconnectCounter = newCounterVector("stillpoint_client_disconnects_total", "Connections that the server refused or closed.",
		"reason", reasonConnectionLimit, reasonMemoryLimit, reasonIdleTimeout, reasonWriteTimeout, reasonProtocolError, reasonKilled)

	commandCounters = [commandTypeCount]prometheus.Counter{
		typeRead:        commandCounter.WithLabelValues("read"),
		typeWrite:       commandCounter.WithLabelValues("write"),
		typeTransaction: commandCounter.WithLabelValues("txn"),
		typeOther:       commandCounter.WithLabelValues("other"),
	}
)

// newCounterVector exports initialValues as zero, so that rate() sees their first increment.
func newCounterVector(name, help, label string, initialValues ...string) *prometheus.CounterVec {
	vector := promauto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	for _, value := range initialValues {
		vector.WithLabelValues(value)
	}
	return vector
}

func countDisconnect(reason string) { disconnectCounter.WithLabelValues(reason).Inc() }
