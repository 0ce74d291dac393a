package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// Environment is what a server uses outside itself, except for the clock. Several servers can share
// a process if each has its own.
type Environment struct {
	Listen func(network, address string) (net.Listener, error)
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	// ListenDatagrams and MinDatagramNodeCount are those of transport.Options, and may be zero.
	ListenDatagrams      func(address netip.AddrPort) (transport.DatagramConn, error)
	MinDatagramNodeCount int
	// LookupHost may be nil if no name stands for several servers.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// FileSystem holds Config.DataDirectory.
	FileSystem                vfs.FS
	OpenRepositoryDriver      driver.OpenFunc
	CreateRepositoryDirectory func(path string) error
	// Seed fixes the election timeouts and the backoff of snapshot attempts. Unique ids do not depend on it.
	Seed uint64
	// Metrics receives the collectors that read this server's state. Counters belong to the process.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
	// GetCPUTime returns the processor time that the server has used.
	GetCPUTime func() time.Duration
	// OwnsProcess lets the server tune the Go runtime to its memory budget.
	OwnsProcess bool
}

// NewSystemEnvironment returns the environment of the only server of this process.
func NewSystemEnvironment() Environment {
	return Environment{
		Listen:                    net.Listen,
		Dial:                      new(net.Dialer).DialContext,
		LookupHost:                net.DefaultResolver.LookupHost,
		FileSystem:                vfs.Default,
		OpenRepositoryDriver:      driver.OpenWithAccount,
		CreateRepositoryDirectory: driver.CreateDirectory,
		Seed:                      rand.Uint64(),
		Metrics:                   prometheus.DefaultRegisterer,
		Logger:                    slog.Default(),
		GetCPUTime:                base.GetProcessCPUTime,
		OwnsProcess:               true,
	}
}
