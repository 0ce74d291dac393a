package node

import (
	"context"
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/server/frontend"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// redirectDuration is how long a stopping node keeps redirecting its clients. Some clients reload
// their slot map after MOVED, but not after a connection error.
const redirectDuration = time.Second

// listenForClients answers on the client port at once, so that a client of a starting node gets an
// error instead of a timeout.
func (n *Node) listenForClients() {
	n.Frontend = frontend.NewServer(frontend.Config{
		Membership: n.Member, Transport: n.Transport, FileSystem: n.Environment.FileSystem, CoveragePath: n.Directory.GetPath("scan-coverage"),
		Security: n.Security, Limits: n.Config.ClientLimits, Memory: n.Budget.Clients, Logger: n.Logger,
		Info: frontend.InfoSource{
			MemoryBytes: n.Config.MemoryBytes, TransactionRetention: n.Config.TransactionRetention,
			EstimateKeys: func(ctx context.Context, generation base.Generation, sampleBytes int64, reportPartial func(kv.KeyEstimate)) (kv.KeyEstimate, error) {
				return n.Store.EstimateKeys(ctx, generation, sampleBytes, reportPartial)
			},
		},
	})
	n.reportClientState()
	go n.Frontend.Serve(n.ClientListener)
	n.OnStop(n.Frontend.Close)
}

func (n *Node) serveClients() {
	n.Frontend.Attach(n.Host, n.Store, n.Transactions, n.Pacer)
	n.Frontend.HandleRoutes(n.Admin, n.Member)
	// Closing again at this position in the stop order answers the last requests while the services run.
	n.OnStop(n.Frontend.Close)
	n.AfterHandOver(func() {
		if n.Frontend.CountConnections() > 0 {
			time.Sleep(redirectDuration)
		}
	})
}

// reportClientState adds the front end's metrics, its status section and the load of each shard.
func (n *Node) reportClientState() {
	promauto.With(n.Environment.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stillpoint_client_memory_bytes", Help: "Memory held by the requests and replies of all client connections.",
	}, func() float64 { return float64(n.Budget.Clients.GetUsedBytes()) })
	promauto.With(n.Environment.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stillpoint_writes_paused", Help: "1 while an operator has paused writes.",
	}, func() float64 {
		if n.Frontend.GetWritePause().IsPaused {
			return 1
		}
		return 0
	})
	n.AddStatusSection("writes", func(context.Context, *cluster.Coordinator) (json.RawMessage, error) {
		return json.Marshal(n.Frontend.GetWritePause())
	})
	n.Member.SetLoadSource(health.LoadSource{
		GetRequestCounts: func(group base.GroupID) (int64, int64, int64) { return n.Store.GetRequestCounts(group) },
		GetCPUTime:       n.Environment.GetCPUTime,
		IsSaturated:      n.Frontend.IsSaturated,
	})
}
