package node

import (
	"time"

	"github.com/lirawell/stillpoint/internal/server/frontend"
)

// redirectDuration is how long a stopping node keeps redirecting its clients. Some clients reload
// their slot map after MOVED, but not after a connection error.
const redirectDuration = time.Second

// listenForClients answers on the client port at once, so that a client of a starting node gets an
// error instead of a timeout.
func (n *Node) listenForClients() {
	limits := n.Config.ClientLimits
	limits.MemoryBytes = n.Budget.ClientBytes
	n.Frontend = frontend.NewServer(frontend.Config{
		Membership: n.Member, Transport: n.Transport, CoveragePath: n.Directory.GetPath("scan-coverage"),
		Security: n.Security, Limits: limits, Logger: n.Logger,
	})
	go n.Frontend.Serve(n.ClientListener)
	n.OnStop(n.Frontend.Close)
}

func (n *Node) serveClients() {
	n.Frontend.Attach(n.Host, n.Store, n.Transactions)
	n.Frontend.ServePeers()
	// Closing again at this position in the stop order answers the last requests while the services run.
	n.OnStop(n.Frontend.Close)
	n.AfterHandOver(func() {
		if n.Frontend.CountConnections() > 0 {
			time.Sleep(redirectDuration)
		}
	})
}
