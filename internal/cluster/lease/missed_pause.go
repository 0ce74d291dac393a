package lease

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// MissedPause is a pause of writes that a node without a coordinator has found in the repository.
type MissedPause struct {
	// Document is the value of WritePauseKey in the topology of version.
	Document []byte
	version  uint64
}

// GetMissedPause returns a pause that replaces that of the topology, or nil. It is cheap.
func (h *Holder) GetMissedPause() *MissedPause {
	if pause := h.missedPause.Load(); pause != nil && pause.version > h.GetTopology().Version {
		return pause
	}
	return nil
}

// readPauseValue returns zeros for an absent value.
func (h *Holder) readPauseValue(ctx context.Context, current *topology.Topology) (document []byte, number, version uint64, err error) {
	store := h.Witness.GetStore(current)
	value, err := store.ReadValue(ctx, store.GetPauseName())
	if err == nil && value.Version != "" {
		_, err = fmt.Sscanf(value.Version, "%d-%d", &number, &version)
	}
	return value.Body, number, version, err
}

// readMissedPause must succeed before a lease from the repository begins.
func (h *Holder) readMissedPause(current *topology.Topology) error {
	document, _, version, err := h.readPauseValue(h.Context, current)
	switch {
	case err != nil || version <= current.Version:
	case len(document) == 0:
		h.missedPause.Store(nil)
	default:
		h.missedPause.Store(&MissedPause{document, version})
	}
	return err
}

// writePauseValue returns the document that it has written, or has failed to write.
func (g *Grantor) writePauseValue(ctx context.Context) (document []byte, err error) {
	// The number replaces a value of an abandoned history, whose version can be higher. The topology is read after
	// it, so that the later of two concurrent changes sorts last.
	var number uint64
	err = g.claimant.RequireIncarnation(ctx)
	if err == nil {
		_, number, _, err = g.holder.readPauseValue(ctx, g.GetTopology())
	}
	if g.Confirm() != nil {
		return nil, system.ErrNotCoordinator
	}
	current := g.GetTopology()
	if document = current.Documents[system.WritePauseKey]; err == nil {
		store := g.holder.Witness.GetStore(current)
		err = store.WriteValue(ctx, store.GetPauseName(), witness.Value{Version: fmt.Sprintf("%020d-%020d", number+1, current.Version), Body: document})
	}
	return document, err
}

// alignPause replaces the value of a history that the cluster has abandoned.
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
	case err != nil && !errors.Is(err, witness.ErrNoRepository):
		return admin.Errorf(admin.ErrConflict, "the pause applies in the cluster, but nodes %v did not confirm it, and may keep taking writes, because the repository "+
			"cannot record it (%v); repeat this command once the repository works, or those nodes run or are removed", unconfirmedNodes, err)
	}
	// A node that has missed a change of repository reads only the former one.
	g.fenceFormerRepositories(ctx)
	if locations := system.ListFormerRepositories(g.GetTopology()); len(locations) > 0 {
		return admin.Errorf(admin.ErrConflict, "the pause applies in the cluster, but nodes %v did not confirm it, and may keep taking writes, because the former repository %s "+
			"cannot record it; repeat this command once that works, or those nodes run or are removed", unconfirmedNodes, locations[0])
	}
	return syncutil.Sleep(ctx, fenceDuration)
}
