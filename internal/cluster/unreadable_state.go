package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A node that cannot read its identity or its topology may be rebuilt only if no group needs it, because the error may
// pass. So Open succeeds, and Join fails once it has learned enough for WaitUntilRedundant. Neither changes the state.

// deferReadError returns err unless it stems from a failed read, which Join then reports.
func (m *Member) deferReadError(err error) error {
	if !errors.Is(err, syscall.EIO) || m.identity.Token == "" {
		return err
	}
	m.readErr = fmt.Errorf("%w: %w", err, base.ErrCorrupt)
	m.topology.Store(nil)
	m.isChecking.Store(true)
	return nil
}

// refuseDescription notes an invitation, and keeps init from taking this server for an empty one.
func (m *Member) refuseDescription(ctx context.Context, from base.NodeID, request describeRequest) (description, error) {
	_, _ = m.joiner.handleDescribe(ctx, from, request)
	return description{}, m.readErr
}

// reportReadError always returns m.readErr.
func (m *Member) reportReadError(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for {
		if current := m.fetchTopology(ctx); current != nil {
			id := current.FindToken(m.identity.Token).ID
			m.id.Store(uint32(id))
			m.transport.SetIdentity(current.ClusterID, id)
			m.topology.Store(current)
			return m.readErr
		}
		if syncutil.Sleep(ctx, retryInterval) != nil {
			return m.readErr
		}
	}
}

// fetchTopology returns the topology of a seed or an inviter that lists this node at its address, or nil.
func (m *Member) fetchTopology(ctx context.Context) *topology.Topology {
	request := m.newRegistration()
	request.IsMember = true // The callee then does not add the server.
	for _, address := range append(slices.Clone(m.config.JoinAddresses), m.joiner.chooseLearnedAddress()) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		data, _ := joinMethod.CallAddress(callContext, m.transport, address, request) // Decompression then fails too.
		cancel()
		if current, err := decompressTopology(data); err == nil {
			if self := current.FindToken(m.identity.Token); self != nil && self.PeerAddress == m.config.Endpoint.PeerAddress {
				return current
			}
		}
	}
	return nil
}
