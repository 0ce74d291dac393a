package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Lost nodes that still run and have the majority of the system group renew their own leases, so no survivor can
// fence them. Re-forming that group therefore needs to know that each of them is stopped.

const connectTimeout = time.Second

// listSilentNodes returns those of ids that may be running, because one of their addresses does not refuse connections.
func (s *Service) listSilentNodes(ctx context.Context, current *topology.Topology, ids []base.NodeID) []base.NodeID {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	mayHaveListener := func(address string) bool {
		connection, err := s.Dial(ctx, "tcp", address)
		if err == nil {
			_ = connection.Close()
		}
		return !errors.Is(err, syscall.ECONNREFUSED)
	}
	silentIDs := make([]base.NodeID, len(ids))
	var probes sync.WaitGroup
	for index, id := range ids {
		if node := current.GetNode(id); node != nil && node.Mode != topology.ModeLost {
			probes.Go(func() {
				if slices.ContainsFunc([]string{node.PeerAddress, node.ClientAddress, node.AdminAddress}, mayHaveListener) {
					silentIDs[index] = id
				}
			})
		}
	}
	probes.Wait()
	return slices.DeleteFunc(silentIDs, func(id base.NodeID) bool { return id == 0 })
}

// ListUnnamedNodes returns those of r.SilentNodes that stoppedNodes lacks.
func (r Report) ListUnnamedNodes(stoppedNodes []base.NodeID) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(r.SilentNodes), func(id base.NodeID) bool { return slices.Contains(stoppedNodes, id) })
}
