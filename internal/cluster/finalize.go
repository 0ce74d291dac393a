package cluster

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// FinalizeHandler calls commit, which stores documents together with the change to base.ClusterVersion3.
type FinalizeHandler func(ctx context.Context, coordinator *Coordinator, commit func(documents []Put) error) error

// SetFinalizeHandler must precede Start.
func (m *Member) SetFinalizeHandler(handler FinalizeHandler) { m.finalizeHandler = handler }

func (c *Coordinator) commitClusterVersion(version base.ClusterVersion, documents []Put) error {
	return c.commit(&systemCommand{Puts: documents}, func(editor *topology.Editor) error {
		err := raiseClusterVersion(editor, version)
		for _, node := range editor.Nodes {
			if err == nil && editor.IsChanged && node.IsDown && !node.Mode.IsLeaving() {
				return newInvalidRequestError("node %d is down, and could return with the previous release; start or remove it first", node.ID)
			}
		}
		return cmp.Or(err, Update{Puts: documents}.EditTopology(editor))
	})
}

// finalizeUpgrade returns once the data directory of every running node has version.
func (c *Coordinator) finalizeUpgrade(ctx context.Context, version base.ClusterVersion) (err error) {
	commit := func(documents []Put) error { return c.commitClusterVersion(version, documents) }
	if handler := c.member.finalizeHandler; handler != nil && version >= base.ClusterVersion3 {
		err = handler(ctx, c, commit)
	} else {
		err = commit(nil)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	var polls errgroup.Group
	current := c.GetTopology()
	for _, node := range current.Nodes {
		polls.Go(func() error {
			for !node.IsDown || !node.Mode.IsLeaving() {
				// A node passes a topology with a new cluster version on only after it has saved it.
				if response, _ := pollMethod.Call(ctx, c.member.transport, node.ID, pollCursor{Version: current.Version - 1}); len(response.Delta) > 0 {
					break
				}
				if syncutil.Sleep(ctx, computeSpread(current)) != nil {
					return admin.Errorf(admin.ErrUnavailable, "the cluster has version %d, but node %d has not confirmed it yet", version, node.ID)
				}
			}
			return nil
		})
	}
	return polls.Wait()
}
