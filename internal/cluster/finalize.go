package cluster

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
)

// FinalizeHandler calls commit, which stores documents together with the change of the cluster version.
type FinalizeHandler func(ctx context.Context, coordinator *Coordinator, commit func(documents []system.Put) error) error

// SetFinalizeHandler must precede Start.
func (m *Member) SetFinalizeHandler(handler FinalizeHandler) { m.finalizeHandler = handler }

// finalizeUpgrade returns once the data directory of every running node has version.
func (m *Member) finalizeUpgrade(ctx context.Context, c *Coordinator, version base.ClusterVersion) (err error) {
	commit := func(documents []system.Put) error { return c.controller.CommitClusterVersion(version, documents) }
	if m.finalizeHandler != nil {
		err = m.finalizeHandler(ctx, c, commit)
	} else {
		err = commit(nil)
	}
	if err != nil {
		return err
	}
	return c.controller.WaitForClusterVersion(ctx, version)
}
