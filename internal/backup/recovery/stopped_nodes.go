package recovery

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Lost nodes that still run and have the majority of the system group renew their own leases, so no survivor can
// fence them. Re-forming that group therefore needs to know that each of them is stopped.

const connectTimeout = time.Second

// listSilentNodes returns those of ids that may be running.
func (s *Service) listSilentNodes(ctx context.Context, current *topology.Topology, ids []base.NodeID) []base.NodeID {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	mayHaveListener := func(address string) bool { return !s.isAddressUnused(ctx, address) }
	return syncutil.FilterConcurrently(ids, func(id base.NodeID) bool {
		node := current.GetNode(id)
		return node != nil && node.Mode != topology.ModeLost && slices.ContainsFunc([]string{node.PeerAddress, node.ClientAddress, node.AdminAddress}, mayHaveListener)
	})
}

// isAddressUnused reports whether no process listens at address. A refused connection does not prove that, because a firewall
// can send the refusal. Only the kernel that owns the address can, by letting this process bind it.
func (s *Service) isAddressUnused(ctx context.Context, address string) bool {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return false
	}
	// A port that is forwarded to a container accepts connections without being bound.
	connection, err := s.Dial(ctx, "tcp", address)
	if err == nil {
		_ = connection.Close()
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return false
	}
	listener, err := s.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

// ListUnnamedNodes returns those of r.SilentNodes that stoppedNodes lacks.
func (r Report) ListUnnamedNodes(stoppedNodes []base.NodeID) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(r.SilentNodes), func(id base.NodeID) bool { return slices.Contains(stoppedNodes, id) })
}
