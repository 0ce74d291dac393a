package identity

import (
	"context"
	"errors"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// The later nodes of a clone belong to its original, so only a cluster that is proven silent is fenced.
var (
	errCoordinatorRuns   = errors.New("a coordinator of this cluster runs elsewhere; if this node is a copy, run `stillpoint node fork`")
	errLegacyCoordinator = errors.New("this disk predates the finalized upgrade from release 0.2.1, whose coordinator cannot be observed")
)

// fenceLaterNodes returns once no node that joined after accepted has a lease, and none that returns can get one while it
// reaches the repository. It fences nothing if those nodes may belong to a running cluster.
func (c *checker) fenceLaterNodes(accepted *topology.Topology) {
	// The later nodes read the fence of the disk's own scope, which the accepted peers may have left since.
	store, warning := c.Witness.GetStore(c.diskTopology), rate.Sometimes{Interval: warningInterval}
	for c.laterNodes.excludingVersion.Load() != 0 {
		err := c.requireSilence(store)
		if err == nil {
			err = store.WriteAbandonment(c.Context, c.diskTopology.Version, system.ComputeVersionAfterCopy(accepted), accepted.LastNodeID)
		}
		if err == nil {
			c.watchLaterRecords(lease.ReformedFenceDuration)
			break
		}
		if errors.Is(err, errCoordinatorRuns) || errors.Is(err, errLegacyCoordinator) {
			c.Logger.Warn("the nodes that joined after the state of this disk are not fenced, and can serve their own data", "reason", err)
			break
		}
		warning.Do(func() {
			c.Logger.Warn("cannot fence the nodes that joined after the state of this disk; repair the repository", "error", err)
		})
		if syncutil.Sleep(c.Context, system.RetryInterval) != nil {
			break
		}
	}
	c.laterNodes.hasFenceEnded.Store(c.Context.Err() == nil)
}

// requireSilence returns nil once the records of the later nodes are quiet, if no coordinator has claimed the incarnation
// of store since the call. A clone that waits for its original must not fence it during a later outage.
func (c *checker) requireSilence(store witness.Store) error {
	if !c.diskTopology.ClusterVersion.Supports(base.FeatureIncarnations) {
		return errLegacyCoordinator
	}
	// This store has no topology. Stops of the disk's voters prove nothing, because later nodes may have replaced them.
	store = store.WithScopeNumber(witness.GetScope(c.diskTopology).GetNumber())
	first, err := store.ReadIncarnation(c.Context)
	if err != nil {
		return err
	}
	isQuiet, err := store.ObserveIncarnation(c.Context)
	for err == nil && isQuiet && !c.laterNodes.areRecordsQuiet.Load() {
		err = syncutil.Sleep(c.Context, roundInterval)
	}
	if err != nil {
		return err
	}
	last, err := store.ReadIncarnation(c.Context)
	if err == nil && (!isQuiet || last.Claim != first.Claim) {
		return errCoordinatorRuns
	}
	return err
}

// loadAbandonedVersion keeps an accepted disk out of the abandonment in its scope, whose version stems from another clock.
func (c *checker) loadAbandonedVersion(ctx context.Context) {
	// After an error, the clock of the first coordinator decides.
	version, _ := c.Witness.GetStore(c.diskTopology).ReadAbandonedVersion(ctx)
	c.AbandonedVersion.Store(version)
}
