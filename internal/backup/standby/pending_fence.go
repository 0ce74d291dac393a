package standby

import (
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// pendingFence is a promotion with --source-stopped that could not be recorded. Until it is, the former primary can be detached.
type pendingFence struct {
	Repository   string `json:"repository"`
	ClusterID    string `json:"cluster_id"`
	Registration uint64 `json:"registration"`
}

func (c *coordinator) addPendingFence(state site.State) error {
	_, err := c.editDocuments(func(_ *site.State, stored *link) error {
		if fence := (pendingFence{stored.Source.Repository, state.PeerID, state.Registration}); !slices.Contains(stored.PendingFences, fence) {
			stored.PendingFences = append(stored.PendingFences, fence)
		}
		return nil
	})
	return err
}

// recordPendingFences fences each former primary as soon as its repository returns.
func (c *coordinator) recordPendingFences(ctx context.Context) {
	for syncutil.Sleep(ctx, outcomeInterval) == nil {
		stored, _ := c.loadLink() // The next iteration repeats it.
		for _, fence := range stored.PendingFences {
			if err := c.recordFence(ctx, fence); err != nil {
				c.Logger.Debug("cannot fence a former primary", "cluster", fence.ClusterID, "error", err)
			}
		}
	}
}

func (c *coordinator) recordFence(ctx context.Context, fence pendingFence) error {
	if err := fault.Inject(repositoryFaultPoint); err != nil {
		return err
	}
	recorded, err := c.Member.Witness.GetReaderStore(fence.Repository, fence.ClusterID).RecordRegistration(ctx, fence.Registration, witness.OutcomePromoted)
	if err != nil {
		return err
	}
	if recorded.GetOutcome(fence.Registration) == witness.OutcomeDetached {
		c.Logger.Error("the former primary was detached although this cluster was promoted with --source-stopped, so both may serve", "cluster", fence.ClusterID)
	}
	_, err = c.editDocuments(func(_ *site.State, stored *link) error {
		stored.PendingFences = slices.DeleteFunc(stored.PendingFences, func(other pendingFence) bool { return other == fence })
		return nil
	})
	return err
}
