package node

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/server/frontend"
)

const (
	// DefaultMemoryBytes is the default of Config.MemoryBytes.
	DefaultMemoryBytes = 2 << 30
	// MinMemoryBytes is the smallest supported Config.MemoryBytes.
	MinMemoryBytes = 128 << 20
	// DefaultRebuildDelay is the default of Config.RebuildDelay.
	// It covers a reboot and the replay of the log, after which the node needs only what changed.
	DefaultRebuildDelay = 15 * time.Minute
)

// Config holds the settings of one server.
type Config struct {
	// Release is the version of the program.
	Release string
	// MaxClusterVersion, unless 0, is the highest cluster version that the server announces. No flag sets it.
	MaxClusterVersion base.ClusterVersion
	// ClusterID, if set, is the only cluster that the server may belong to.
	ClusterID     string
	DataDirectory string
	// DeploymentName, or else the advertised peer address, is the only name under which DataDirectory is used.
	DeploymentName string
	// ClientAddress, PeerAddress and AdminAddress are the addresses to listen on.
	ClientAddress, PeerAddress, AdminAddress string
	// AdvertiseHost replaces the host of all three addresses in the topology.
	AdvertiseHost string
	JoinAddresses []string
	Zone          string
	// MemoryBytes is the budget for the resident size. All caches, queues and the Go memory limit are sized from it.
	MemoryBytes int64
	// RebuildDelay is how long a node stays down before its replicas are rebuilt elsewhere.
	RebuildDelay time.Duration
	// ScrubInterval is the period in which all local files are read and checked. Zero turns that off.
	ScrubInterval time.Duration
	// TransactionRetention is how long the outcome of a transaction id is remembered.
	TransactionRetention time.Duration
	Security             auth.Options
	// ClientLimits takes its MemoryBytes from the budget.
	ClientLimits frontend.Limits
	// SnapshotKeys sign manifests, and decrypt snapshots for a restore.
	SnapshotKeys repository.Options
}

// Validate checks the settings without touching the disk or the network. Errors name the flag.
func (c *Config) Validate() error {
	if c.DataDirectory == "" {
		return errors.New("--data-dir is required")
	}
	for _, listener := range [...]struct{ flag, address string }{
		{"--client-address", c.ClientAddress}, {"--peer-address", c.PeerAddress}, {"--admin-address", c.AdminAddress},
	} {
		host, _, err := net.SplitHostPort(listener.address)
		if err != nil {
			return fmt.Errorf("%s is %q, expected HOST:PORT", listener.flag, listener.address)
		}
		if c.AdvertiseHost == "" && (host == "" || net.ParseIP(host).IsUnspecified()) {
			return fmt.Errorf("%s %s listens on all interfaces, so --advertise-host must name the host that others use", listener.flag, listener.address)
		}
	}
	if _, _, err := net.SplitHostPort(c.AdvertiseHost); err == nil {
		return fmt.Errorf("--advertise-host is %q, expected a host without a port", c.AdvertiseHost)
	}
	for _, address := range c.JoinAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--join has %q, expected the HOST:PORT of a peer address", address)
		}
	}
	if c.MemoryBytes < MinMemoryBytes {
		return fmt.Errorf("--memory is %d bytes, expected at least %dMiB", c.MemoryBytes, MinMemoryBytes>>20)
	}
	if c.TransactionRetention < time.Second {
		return fmt.Errorf("--transaction-retention is %v, expected at least 1s", c.TransactionRetention)
	}
	if c.ScrubInterval < 0 {
		return fmt.Errorf("--scrub-interval is %v, expected a positive duration or 0", c.ScrubInterval)
	}
	if c.RebuildDelay <= 0 {
		return fmt.Errorf("--rebuild-after is %v, expected a positive duration", c.RebuildDelay)
	}
	if limits := c.ClientLimits; limits.MaxConnectionCount < 0 || limits.MaxPipelineDepth < 0 || limits.IdleTimeout < 0 || limits.WriteTimeout < 0 || limits.SlowLogThreshold < 0 {
		return errors.New("--max-clients, --max-pipeline, --client-idle-timeout, --client-write-timeout and --slowlog-threshold must not be negative")
	}
	return nil
}

// getAdvertisedAddress returns the address at which others reach listener, which was opened on listenAddress.
func (c *Config) getAdvertisedAddress(listenAddress string, listener net.Listener) string {
	host, _, _ := net.SplitHostPort(listenAddress)
	if c.AdvertiseHost != "" {
		host = c.AdvertiseHost
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port)
}
