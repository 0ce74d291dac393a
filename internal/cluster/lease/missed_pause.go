package lease

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// MissedPause is a pause of writes that a node without a coordinator has found in the repository.
type MissedPause struct {
	// Document is the value of WritePauseKey in the topology of version.
	Document []byte
	version  uint64
}

// getPauseName has the fork in it, so that the pause of a clone does not apply to its original.
func getPauseName(current *topology.Topology) string {
	return fmt.Sprint("write-pause-", identity.GetForkID(current))
}

// GetMissedPause returns a pause that replaces that of the topology, or nil. It is cheap.
func (h *Holder) GetMissedPause() *MissedPause {
	if pause := h.missedPause.Load(); pause != nil && pause.version > h.GetTopology().Version {
		return pause
	}
	return nil
}

// readPauseValue returns zeros for an absent value.
func (h *Holder) readPauseValue(ctx context.Context, current *topology.Topology) (value string, number, version uint64, err error) {
	if value, err = h.Witness.ReadValue(ctx, current, getPauseName(current)); value != "" {
		_, err = fmt.Sscanf(value, "%d-%d", &number, &version)
	}
	return value, number, version, err
}

// readMissedPause must succeed before a lease from the repository begins.
func (h *Holder) readMissedPause(current *topology.Topology) error {
	value, _, version, err := h.readPauseValue(h.Context, current)
	if err != nil || version <= current.Version {
		return err
	}
	document, err := h.Witness.ReadBody(h.Context, current, getPauseName(current), value)
	switch {
	case err != nil:
	case len(document) == 0:
		h.missedPause.Store(nil)
	default:
		h.missedPause.Store(&MissedPause{document, version})
	}
	return err
}

// writePauseValue returns the document that it has written, or has failed to write.
func (g *Grantor) writePauseValue(ctx context.Context) (document []byte, err error) {
	// The number replaces a value of a copy, or of an abandoned history, whose version can be higher. The topology is
	// read after it, so that the later of two concurrent changes sorts last.
	_, number, _, err := g.holder.readPauseValue(ctx, g.GetTopology())
	if g.Confirm() != nil {
		return nil, system.ErrNotCoordinator
	}
	current := g.GetTopology()
	if document = current.Documents[system.WritePauseKey]; err == nil {
		_, err = g.holder.Witness.WriteValueWithBody(ctx, current, getPauseName(current), fmt.Sprintf("%020d-%020d", number+1, current.Version), document)
	}
	return document, err
}

// alignPause replaces the value of a copy, or of a history that the cluster has abandoned by starting from older disks.
func (g *Grantor) alignPause() error {
	_, _, version, err := g.holder.readPauseValue(g.Context(), g.GetTopology())
	if err == nil && version > g.GetTopology().Version {
		_, err = g.writePauseValue(g.Context())
	}
	return err
}

// PublishPause passes the current value of WritePauseKey on to unconfirmedNodes, which may hold leases from
// the repository. For a pause it returns once each of them applies it or answers no client.
func (g *Grantor) PublishPause(ctx context.Context, unconfirmedNodes []base.NodeID) error {
	current := g.GetTopology()
	if !slices.ContainsFunc(unconfirmedNodes, func(id base.NodeID) bool { return !slices.Contains(current.LostNodes, id) }) {
		return nil
	}
	document, err := g.writePauseValue(ctx)
	switch {
	case errors.Is(err, system.ErrNotCoordinator):
		return err
	case document == nil:
		return nil // After a failure, a node that is cut off refuses writes until it returns.
	case err != nil:
		return admin.Errorf(admin.ErrConflict, "the pause applies in the cluster, but nodes %v did not confirm it, and may keep taking writes, because the repository "+
			"cannot record it (%v); repeat this command once the repository works, or those nodes run or are removed", unconfirmedNodes, err)
	}
	if nodes := findMajorityOutsideFork(current, unconfirmedNodes); nodes != nil {
		return admin.Errorf(admin.ErrConflict, "the pause applies in the cluster, but nodes %v hold the majority of a shard, and have been absent since the cluster "+
			"started at new addresses, so they keep taking writes if they are running; stop them, or give them the --join list of the others and repeat this command", nodes)
	}
	return syncutil.Sleep(ctx, fenceDuration)
}

// findMajorityOutsideFork returns those of nodes that form the majority of one shard, and may not read getPauseName(current).
func findMajorityOutsideFork(current *topology.Topology, nodes []base.NodeID) []base.NodeID {
	return findShardMajority(current, identity.ListNodesOutsideFork(current, nodes))
}

// findShardMajority returns those of nodes that form the majority of one shard, or nil.
func findShardMajority(current *topology.Topology, nodes []base.NodeID) []base.NodeID {
	for id, shard := range current.Shards {
		holders := slices.DeleteFunc(system.ListNodes(slices.Concat(shard.Replicas, shard.Departing)), func(node base.NodeID) bool { return !slices.Contains(nodes, node) })
		if id != topology.SystemShard && 2*len(holders) > len(shard.Replicas) {
			return holders
		}
	}
	return nil
}
