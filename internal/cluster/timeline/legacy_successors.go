package timeline

import (
	"context"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// After the state of disks from before base.FeatureTimelines, their cluster may have changed its repository or its scope under
// release 0.3, which leaves no entry in the register. An acceptance supersedes it there too.

// observeLegacySuccessors returns the stores of such a cluster that have no running coordinator. A running one among members is
// that of a copy. Any other is returned as running.
func (k *Keeper) observeLegacySuccessors(ctx context.Context, current *topology.Topology, members []base.NodeID) (stopped []witness.Store, running Observation, err error) {
	if current.ClusterVersion.Supports(base.FeatureTimelines) || current.RepositoryURL == "" {
		return nil, running, nil
	}
	stores, listErr := k.Witness.GetStore(current).ListLegacySuccessors(ctx)
	observations, errs := syncutil.CallConcurrently(stores, func(store witness.Store) (Observation, error) { return observeHead(ctx, store) })
	for index, observed := range observations {
		switch {
		case errs[index] != nil:
		case !observed.IsRunning:
			stopped = append(stopped, stores[index])
		case !observed.isOriginal(current, members):
			running = observed
		}
	}
	return stopped, running, errors.Join(append(slices.Clip(errs), listErr)...)
}

// supersedeLegacySuccessor makes entry the head for the cluster of store, whichever release it runs.
func supersedeLegacySuccessor(ctx context.Context, store witness.Store, entry witness.Timeline) error {
	head, err := store.FindHead(ctx)
	if err == nil && head.Chain.GetHead().ID != entry.ID {
		_, err = head.AppendTimeline(ctx, entry)
	}
	return errors.Join(err, store.WriteAbandonment(ctx, store.GetFenceName()))
}
