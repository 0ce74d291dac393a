package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// The later nodes of a clone belong to its original, so only a history that is proven silent is fenced. A coordinator that
// runs on a later node may belong to either, so the disk then neither fences nor serves until an operator accepts it again.

var (
	errLaterCoordinatorRuns = errors.New("a later node runs as the coordinator")
	errSuccessorUnavailable = errors.New("cannot search for later nodes")
)

// laterHistory is a store of a scope that has the records of later nodes.
type laterHistory struct {
	witness.Successor
	store witness.Store
	// isDiskStore is set if the disk's topology selects store.
	isDiskStore bool
	// hasLaterNodes is set if store itself has such records. Any other store only shows whether the scope is in use.
	hasLaterNodes bool
}

// isRequired reports whether a failure of the store is retried even after another acceptance.
func (h laterHistory) isRequired() bool { return h.isDiskStore && h.hasLaterNodes }

// laterFence stops the nodes that joined after the topology accepted, and the silent ones that it lists.
type laterFence struct {
	*checker
	accepted *topology.Topology
	// hasSilentMajority starts as the result of start.hasSilentMajority. With hasSilentNode, listHistories sets it if a recovery may have followed accepted.
	hasSilentMajority, hasSilentNode bool
	// hasRecordedNodes is set if the records in the disk's own store name later nodes.
	hasRecordedNodes bool
	// hasRepository is set if that store has answered during this start.
	hasRepository bool
	// skipsUnavailableStores is set once an operator has accepted the disk in spite of errSuccessorUnavailable.
	skipsUnavailableStores bool
}

// compareWithFence marks a disk that a recovery has excluded as behind, if its start would raise the topology version above the fence.
// A copy then waits for an acceptance, and an acceptance fences the survivor in turn. The records do not show that such a disk
// is behind, because the cluster has continued without its node.
func (c *checker) compareWithFence(ctx context.Context) {
	if !c.isAcceptedInAdvance && !c.start.isCopy || c.start.isNewFork || !c.start.isRecordRead[c.GetID()] {
		return
	}
	// After an error, only the records decide.
	store := c.Witness.GetStore(c.diskTopology)
	version, author, _ := store.ReadAuthoredFence(ctx)
	// An author that is up may be a peer that was accepted earlier. Fenced nodes that have run list their survivor as down, or not at all.
	if lease.IsFenceOfLaterHistory(version, c.diskTopology) && (!c.diskTopology.IsUp(author) || c.isAcceptedInAdvance && c.hasMissedRecovery(ctx, store)) {
		c.start.isBehind, c.fenceAuthor = true, author
	}
}

// hasMissedRecovery reports whether the incarnation in store stems from a later recovery of the system group than the disk's topology.
func (c *checker) hasMissedRecovery(ctx context.Context, store witness.Store) bool {
	last, _ := store.ReadIncarnation(ctx) // It is zero after an error.
	return last.RecoveryTerm > c.diskTopology.GetShard(topology.SystemShard).RecoveryTerm
}

// fenceLaterNodes returns once no later node has a lease, and none that returns can get one while it reaches its repository.
func (f *laterFence) fenceLaterNodes() {
	table, warning := &f.laterNodes, rate.Sometimes{Interval: warningInterval}
	defer func() { table.hasFenceEnded.Store(f.Context.Err() == nil) }()
	if !f.diskTopology.ClusterVersion.Supports(base.FeatureIncarnations) {
		if f.hasRecordedNodes {
			f.warnOfUnfencedNodes("this disk predates the finalized upgrade from release 0.2.1, whose coordinator cannot be observed")
		}
		return
	}
	for wasUnavailable := false; table.excludingVersion.Load() != 0; {
		table.hasCaller.Store(len(table.listRunningNodes(f.accepted)) > 0)
		err := f.fenceHistories()
		if err == nil || f.Context.Err() != nil {
			return
		}
		warning.Do(func() { f.Logger.Warn("cannot fence the nodes that joined after the state of this disk", "error", err) })
		switch {
		case errors.Is(err, errLaterCoordinatorRuns) && !table.hasCaller.Load(): // Later nodes that call are told to exit.
			f.revokeAcceptance(reasonLaterCoordinator)
			for !hasAcceptance(f.Config.Directory) && syncutil.Sleep(f.Context, roundInterval) == nil {
			}
			table.fenceObstacle.Store(nil)
			wasUnavailable = false
		case !errors.Is(err, errSuccessorUnavailable):
		case wasUnavailable && hasAcceptance(f.Config.Directory):
			f.skipsUnavailableStores = true
		case !wasUnavailable:
			f.revokeAcceptance(reasonLaterRepository)
			wasUnavailable = true
		}
		_ = syncutil.Sleep(f.Context, system.RetryInterval)
	}
}

func (f *laterFence) revokeAcceptance(reason waitReason) {
	discardAcceptance(f.Config.Directory)
	f.laterNodes.fenceObstacle.Store(&reason)
}

func (f *laterFence) warnOfUnfencedNodes(reason any) {
	f.Logger.Warn("the nodes that joined after the state of this disk are not fenced, and can serve their own data", "reason", reason)
}

// classifyError returns the result of fenceHistories for err, which may be nil, from a store other than the disk's own.
func (f *laterFence) classifyError(err error) error {
	if err == nil {
		return nil
	}
	if f.skipsUnavailableStores {
		f.warnOfUnfencedNodes(err)
		return nil
	}
	return fmt.Errorf("%w: %w", errSuccessorUnavailable, err)
}

// hasClusterLeftScope reports whether the peers were accepted earlier, and already run in a successor of the disk's scope.
func (f *laterFence) hasClusterLeftScope() bool {
	return witness.GetScope(f.GetTopology()).ID != witness.GetScope(f.diskTopology).ID
}

func (f *laterFence) listHistories() (histories []laterHistory, err error) {
	diskStore, origin := f.Witness.GetStore(f.diskTopology), witness.NewSuccessor(f.diskTopology)
	var successors []witness.Successor
	if f.hasRepository && !f.hasClusterLeftScope() {
		successors, err = diskStore.ListSuccessors(f.Context)
		if err == nil && f.hasSilentNode && !f.hasSilentMajority {
			// `shard recover` publishes a fence, and then makes one node the only voter of a shard.
			f.hasSilentMajority, err = diskStore.HasFenceSince(f.Context, f.accepted.Version)
		}
	}
	if err := f.classifyError(err); err != nil {
		return nil, err
	}
	if (f.hasRecordedNodes || f.hasSilentMajority) && !slices.ContainsFunc(successors, origin.HasSameFence) {
		successors = append(successors, origin)
	}
	scopesWithLaterNodes := map[string]bool{}
	for _, successor := range successors {
		// The store has no topology. Stops of the disk's voters prove nothing, because later nodes may have replaced them.
		history := laterHistory{successor, diskStore.WithSuccessor(successor), successor.HasSameFence(origin), f.hasRecordedNodes}
		if !history.isDiskStore {
			tokens, err := history.store.ListRecordTokens(f.Context)
			if err := f.classifyError(err); err != nil {
				return nil, err
			}
			history.hasLaterNodes = slices.ContainsFunc(tokens, func(token string) bool { return f.GetTopology().FindToken(token) == nil })
		}
		scopesWithLaterNodes[history.Scope.ID] = scopesWithLaterNodes[history.Scope.ID] || f.needsFence(history)
		histories = append(histories, history)
	}
	return slices.DeleteFunc(histories, func(history laterHistory) bool { return !scopesWithLaterNodes[history.Scope.ID] }), nil
}

// needsFence reports whether history can have nodes that serve without the accepted ones.
func (f *laterFence) needsFence(history laterHistory) bool {
	return history.hasLaterNodes || f.hasSilentMajority
}

// fenceHistories is one attempt of fenceLaterNodes.
func (f *laterFence) fenceHistories() error {
	histories, err := f.listHistories()
	if err != nil {
		return err
	}
	f.laterNodes.hasHistories.Store(len(histories) > 0)
	isRunning := make([]bool, len(histories))
	observations, ctx := errgroup.WithContext(f.Context)
	for index, history := range histories {
		observations.Go(func() (err error) {
			isRunning[index], err = f.observeHistory(ctx, history)
			if history.isRequired() || errors.Is(err, errLaterCoordinatorRuns) {
				return err
			}
			// A lost store does not count as running, because the later nodes may have returned to another store of the scope.
			isRunning[index] = isRunning[index] || err != nil && f.needsFence(history)
			return f.classifyError(err)
		})
	}
	if err := observations.Wait(); err != nil {
		return err
	}
	// A cluster that runs can return to a former repository, where it would find the fence of its scope.
	runningScopes := map[string]bool{}
	for index, history := range histories {
		runningScopes[history.Scope.ID] = runningScopes[history.Scope.ID] || isRunning[index]
	}
	histories = slices.DeleteFunc(histories, func(history laterHistory) bool { return !f.needsFence(history) || runningScopes[history.Scope.ID] })
	for _, history := range histories {
		if err = f.writeAbandonment(history); !history.isRequired() {
			err = f.classifyError(err)
		}
		if err != nil {
			return err
		}
	}
	f.laterNodes.fenceObstacle.Store(nil)
	var leaseWaits errgroup.Group
	if f.hasSilentMajority && len(histories) > 0 {
		// Their records cannot end this wait, because a listed node that renews its record may also be an accepted one.
		leaseWaits.Go(func() error { return syncutil.Sleep(f.Context, lease.ReformedFenceDuration) })
	}
	for _, history := range histories {
		leaseWaits.Go(func() error {
			if history.isDiskStore {
				history.store = f.recorder.getStore() // The accepted peers may have left it since.
			}
			f.watchLaterRecords(f.Context, history.store, lease.ReformedFenceDuration)
			return nil
		})
	}
	return leaseWaits.Wait()
}

// observeHistory returns once a coordinator has claimed the incarnation of history since the call, or else once the records
// of its later nodes are quiet. A clone that waits for its original must not fence it during a later outage.
func (f *laterFence) observeHistory(ctx context.Context, history laterHistory) (isRunning bool, err error) {
	first, err := history.store.ReadIncarnation(ctx)
	if err != nil {
		return false, err
	}
	recordsContext, cancel := context.WithCancel(ctx)
	var recordWatch errgroup.Group
	defer func() { cancel(); _ = recordWatch.Wait() }()
	recordWatch.Go(func() error {
		if !history.isDiskStore {
			f.watchLaterRecords(recordsContext, history.store, laterRecordTimeout)
		}
		// stopLaterNodes watches the disk's store only if its records name later nodes.
		for history.isDiskStore && f.hasRecordedNodes && !f.laterNodes.areRecordsQuiet.Load() && syncutil.Sleep(recordsContext, roundInterval) == nil {
		}
		return nil
	})
	isQuiet, err := history.store.ObserveIncarnation(ctx)
	if err != nil {
		return false, err
	}
	if isQuiet {
		_ = recordWatch.Wait()
	}
	last, err := history.store.ReadIncarnation(ctx)
	switch {
	case err != nil || isQuiet && last.Claim == first.Claim:
		return false, err
	case !f.laterNodes.isLocalNode(last.Coordinator) && !f.hasClusterLeftScope():
		return true, fmt.Errorf("%w: node %d writes to the repository %s", errLaterCoordinatorRuns, last.Coordinator, history.Repository)
	}
	// Either this cluster is the one that runs, or two processes act as that node.
	f.warnOfUnfencedNodes("a coordinator of this cluster runs elsewhere; if this node is a copy, run `stillpoint node fork`")
	return true, nil
}

func (f *laterFence) writeAbandonment(history laterHistory) error {
	// A successor above the accepted topology was written by a cluster that has outlived any abandonment up to its version.
	outlivedVersion, newest := f.diskTopology.Version, f.accepted
	if history.TopologyVersion > f.GetTopology().Version {
		outlivedVersion, newest = history.TopologyVersion, &topology.Topology{Version: history.TopologyVersion}
	}
	version, _, err := computeVersionAfterFence(f.Context, history.store, newest)
	if err != nil {
		return err
	}
	if history.hasLaterNodes {
		err = history.store.WriteAbandonment(f.Context, outlivedVersion, version, f.accepted.LastNodeID)
	} else {
		err = history.store.WriteAcceptanceFence(f.Context, outlivedVersion, version, f.GetID())
	}
	if err != nil {
		return err
	}
	f.loadAbandonedVersion(f.Context, history.store)
	return nil
}

// computeVersionAfterFence returns a version above those of later copies than current, and above those of the history that has
// published the fence in store. isFenceAhead is set if the clock does not suffice, as after `shard recover`, which adds to the clock.
func computeVersionAfterFence(ctx context.Context, store witness.Store, current *topology.Topology) (version uint64, isFenceAhead bool, err error) {
	fenceVersion, _, err := store.ReadAuthoredFence(ctx)
	if version = system.ComputeVersionAfterCopy(current); fenceVersion < version {
		return version, false, err
	}
	return system.ComputeVersionAfterCopy(&topology.Topology{Version: fenceVersion}), true, err
}

// loadAbandonedVersion keeps an accepted disk out of the fence in store, whose version stems from another clock or from a recovery.
func (c *checker) loadAbandonedVersion(ctx context.Context, store witness.Store) {
	// After an error, the clock of the first coordinator decides.
	version, err := store.ReadAbandonedVersion(ctx)
	if err == nil && version == 0 {
		if laterVersion, isFenceAhead, _ := computeVersionAfterFence(ctx, store, c.diskTopology); isFenceAhead {
			version = laterVersion
		}
	}
	c.AbandonedVersion.Store(max(version, c.AbandonedVersion.Load()))
}
