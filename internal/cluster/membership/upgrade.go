package membership

import (
	"cmp"
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// FinalizeRequest is the request of FinalizeRoute.
type FinalizeRequest struct {
	ClusterVersion base.ClusterVersion `json:"cluster_version"`
}

// FinalizeRoute raises the cluster version.
var FinalizeRoute = admin.Route[FinalizeRequest, admin.Empty]{
	Method: http.MethodPost, Path: "/v1/upgrade/finalize", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true,
	RequiredFields: []string{"cluster_version"},
}

func raiseClusterVersion(editor *topology.Editor, version base.ClusterVersion) error {
	if version <= editor.ClusterVersion {
		return nil
	}
	if outdated := system.ListOutdatedNodes(editor.Topology, version); len(outdated) > 0 {
		return system.NewInvalidRequestError("nodes %v do not support cluster version %d; upgrade or remove them first", outdated, version)
	}
	editor.ClusterVersion, editor.IsChanged = version, true
	return version.CheckSupport()
}

// CommitClusterVersion raises the cluster version to version, and stores documents in the same commit.
func (c *Controller) CommitClusterVersion(version base.ClusterVersion, documents []system.Put) error {
	return c.Commit(&system.Writes{Puts: documents}, func(editor *topology.Editor) error {
		err := raiseClusterVersion(editor, version)
		for _, node := range editor.Nodes {
			mayReturn := node.IsDown && !node.Mode.IsLeaving()
			if err == nil && editor.IsChanged && mayReturn {
				return system.NewInvalidRequestError("node %d is down, and could return with the previous release; start or remove it first", node.ID)
			}
		}
		return cmp.Or(err, system.Update{Puts: documents}.EditTopology(editor))
	})
}

// WaitForClusterVersion returns once the data directory of every running node has version, which must be committed.
func (c *Controller) WaitForClusterVersion(ctx context.Context, version base.ClusterVersion) error {
	ctx, cancel := context.WithTimeout(ctx, system.LongCallTimeout)
	defer cancel()
	var polls errgroup.Group
	current := c.GetTopology()
	for _, node := range current.Nodes {
		polls.Go(func() error {
			for !node.IsDown || !node.Mode.IsLeaving() {
				// A node passes a topology with a new cluster version on only after it has saved it.
				if c.Node.HasPeerReached(ctx, node.ID, current.Version) {
					break
				}
				if syncutil.Sleep(ctx, system.ComputeSpread(current)) != nil {
					return admin.Errorf(admin.ErrUnavailable, "the cluster has version %d, but node %d has not confirmed it yet", version, node.ID)
				}
			}
			return nil
		})
	}
	return polls.Wait()
}
