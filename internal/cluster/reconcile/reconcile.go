package reconcile

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// reconcileConcurrency bounds the replicas that are created or removed at once. They share log syncs.
const reconcileConcurrency = 256

// ShardLoader returns a finished loader with the state that group has in a snapshot or recovery point.
type ShardLoader func(ctx context.Context, group base.GroupID, sourceID string) (*storage.Loader, error)

// ReplicaDumper durably saves what is readable in a damaged or replaced local replica.
type ReplicaDumper func(ctx context.Context, group base.GroupID, replica base.ReplicaID) error

// SetFenceSource sets the function that reports whether a local replica has applied a restore's fence. Call it before Start.
func (r *Reconciler) SetFenceSource(hasFence func(base.GroupID) bool) { r.hasFence = hasFence }

// SetRecoveryHandlers sets the steps of a recovery that depend on a shard's records. Call it before Start.
func (r *Reconciler) SetRecoveryHandlers(load ShardLoader, dump ReplicaDumper) {
	r.loadShard, r.dumpReplica = load, dump
}

// SetErasureGuard sets the function that must succeed before replicas are erased under a topology. Call it before Start.
func (r *Reconciler) SetErasureGuard(guard func(*topology.Topology) error) { r.guardErasure = guard }

// Reconciler creates and erases the local replicas.
type Reconciler struct {
	*system.Node
	// CheckMembership fails unless current lists this node.
	CheckMembership func(current *topology.Topology) error

	loadShard   ShardLoader
	dumpReplica ReplicaDumper
	hasFence    func(base.GroupID) bool
	// guardErasure is nil without SetErasureGuard.
	guardErasure func(*topology.Topology) error
	// loading holds the groups that are being recovered from the repository, and whether that has failed before.
	loading sync.Map
	// stagingMutex is held for reading during InstallStagedGroup.
	stagingMutex sync.RWMutex
	unlisted     unlistedReplicas
	// handOverMutex bounds the load that removed nodes can cause.
	handOverMutex sync.Mutex
}

// Start begins to follow the topology.
func (r *Reconciler) Start() {
	system.HandleFromMember(r.Transport, majorityMethod, r.handleMajorityCheck)
	identity.HandOverMethod.HandleRestricted(r.Transport, r.handleHandOverCheck)
	r.Routines.Go(r.reconcileReplicas)
	r.Routines.Go(r.freeQuarantineSpace)
}

// InstallStagedGroup calls install, unless generation is not above the current one any more. A restore can
// switch without this node, whose groups of that generation are then live replicas.
func (r *Reconciler) InstallStagedGroup(generation base.Generation, install func() error) error {
	r.stagingMutex.RLock()
	defer r.stagingMutex.RUnlock()
	if current := r.GetTopology().Generation; generation <= current {
		return fmt.Errorf("cannot stage generation %d, because generation %d is live", generation, current)
	}
	return install()
}

func (r *Reconciler) waitForStagedInstallations() {
	r.stagingMutex.Lock()
	defer r.stagingMutex.Unlock()
}

// reconcileReplicas makes the local replicas and their targets match each version of the topology.
func (r *Reconciler) reconcileReplicas() {
	var reconciledVersion uint64
	var generation base.Generation
	var wereShardsSuspended bool
	quarantine, hasLog := slices.Clone(r.Quarantine), r.Identity.HasLog
	for redundancyChanged := r.unlisted.changes.Changes(); ; {
		changed, current := r.Changes(), r.GetTopology()
		if err := r.CheckMembership(current); err != nil {
			r.Fail(err)
			return
		}
		r.Host.SetClusterVersion(current.ClusterVersion)
		if current.Generation != generation {
			r.waitForStagedInstallations()
			generation = current.Generation
		}
		if areSuspended := r.AreShardsSuspended.Load(); areSuspended != wereShardsSuspended {
			wereShardsSuspended, reconciledVersion = areSuspended, 0
		}
		var retry <-chan time.Time
		if current.Version != reconciledVersion {
			if err := r.reconcileVersion(current); err != nil {
				r.Logger.Error("cannot update the local replicas", "version", current.Version, "error", err)
				retry = time.After(system.RetryInterval)
			} else {
				reconciledVersion = current.Version
			}
			if !hasLog && r.Host.GetLogSequence() != 0 {
				// After a failure, the next version or start repeats it.
				hasLog = r.UpdateIdentity(func(identity *datadir.Identity) { identity.HasLog = true }) == nil
			}
			quarantine = r.eraseQuarantine(current, quarantine)
			r.deleteObsoleteSystemState(current)
		}
		select {
		case <-changed:
		case <-retry:
		case <-redundancyChanged:
			redundancyChanged, reconciledVersion = r.unlisted.changes.Changes(), 0
		case <-r.Context.Done():
			return
		}
	}
}

func (r *Reconciler) reconcileVersion(current *topology.Topology) error {
	storedGroups, err := r.Engine.Load().ListGroups()
	if err != nil {
		return err
	}
	replicas := r.Host.ListReplicas()
	for _, replica := range replicas {
		if current.HasGroup(replica.Group) && current.GetShard(replica.Group.Shard()).FindReplica(r.GetID()) == replica.Replica {
			r.setTarget(current, replica.Group)
		}
	}
	suspended := r.suspendUnlistedReplicas(current, replicas)
	changes := r.deferErasures(PlanReplicaChanges(current, r.GetID(), replicas, storedGroups), suspended)
	if len(changes)+len(suspended) == 0 && !current.IsReplacing && !r.HasObsoleteWitness(current) {
		return nil
	}
	// After a restart, an older cached topology would undo the changes below, or a restore's fence.
	if err := r.SaveVersion(current); err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(reconcileConcurrency)
	// Erasing is slow, and must not delay the groups of a new generation.
	for _, isErasure := range [...]bool{false, true} {
		if isErasure && r.guardErasure != nil {
			if err := r.guardErasure(current); err != nil {
				return err
			}
		}
		for _, change := range changes {
			if isErasure == (change.Created == 0 && change.Recovered == nil) {
				workers.Go(func() error { return r.applyChange(current, change) })
			}
		}
		err = workers.Wait() // It keeps returning the first error.
	}
	return err
}

// setTarget keeps the replica of a shard out of its group while system.Node.AreShardsSuspended is set.
func (r *Reconciler) setTarget(current *topology.Topology, group base.GroupID) {
	target := BuildTarget(current, group, r.GetID())
	target.IsSuspended = group != base.SystemGroup && r.AreShardsSuspended.Load()
	r.Host.SetTarget(group, target)
}

// saveLastCopy must precede the removal of the local replica of group.
func (r *Reconciler) saveLastCopy(current *topology.Topology, group base.GroupID) error {
	status, exists := r.Host.GetStatus(group)
	if exists && group == base.SystemGroup {
		return r.saveSystemState(current, status)
	}
	if !exists || !system.MustSaveReplica(current, status, r.hasFence(group)) && !r.unlisted.isDiverged(unlistedReplica{group, status.Replica}) {
		return nil
	}
	return r.dumpReplica(r.Context, group, status.Replica)
}

func (r *Reconciler) applyChange(current *topology.Topology, change ReplicaChange) (err error) {
	group := change.Group
	if change.Removed != 0 {
		err = r.saveLastCopy(current, group)
	}
	if err == nil && change.Removed != 0 {
		err = r.Host.RemoveReplica(group, change.Removed)
	}
	if err == nil && change.DropsState {
		err = r.Engine.Load().DropGroup(group)
	}
	switch shard := change.Recovered; {
	case err != nil:
	case change.Created != 0:
		err = r.Host.CreateReplica(group, change.Created, change.InitialVoters)
	case shard == nil:
		return nil
	case shard.RecoverySource == "":
		err = r.recoverFromLocalState(group, shard)
	default:
		if _, isLoading := r.loading.LoadOrStore(group, false); !isLoading {
			r.Routines.Go(func() { r.recoverFromRepository(group) })
		}
		return nil
	}
	if err != nil {
		return fmt.Errorf("change the replica of %v: %w", group, err)
	}
	r.setTarget(current, group)
	return nil
}

func (r *Reconciler) recoverFromLocalState(group base.GroupID, shard *topology.Shard) error {
	if group == base.SystemGroup {
		if saved, err := r.findSavedSystemState(); err != nil {
			return err
		} else if saved != nil {
			return r.recoverFromSavedState(saved, shard)
		}
	}
	if _, exists := r.Host.GetStatus(group); !exists {
		return fmt.Errorf("recover %v: the surviving replica is gone", group)
	}
	var succession multiraft.Succession
	if history := r.GetTopology().GetLostHistories()[group]; history.RecoveryTerm == shard.RecoveryTerm {
		succession = multiraft.Succession{LeaderTerm: history.LeaderTerm, CommitIndex: history.CommitIndex}
	}
	return r.Host.RecoverReplicaAfter(succession, group, shard.RecoveredReplica, shard.RecoveryTerm)
}

// findLoadedPlacement returns the placement of group if this node must re-form it from the repository.
func (r *Reconciler) findLoadedPlacement(group base.GroupID) *topology.Shard {
	current := r.GetTopology()
	if !current.HasGroup(group) {
		return nil
	}
	shard := current.GetShard(group.Shard())
	if status, _ := r.Host.GetStatus(group); shard.RecoverySource == "" || shard.FindReplica(r.GetID()) != shard.RecoveredReplica || status.Replica == shard.RecoveredReplica {
		return nil
	}
	return shard
}

func (r *Reconciler) recoverFromRepository(group base.GroupID) {
	defer r.loading.Delete(group)
	for shard := r.findLoadedPlacement(group); shard != nil && r.Context.Err() == nil; shard = r.findLoadedPlacement(group) {
		if err := r.loadReplica(group, shard); err != nil {
			r.loading.Store(group, true)
			r.Logger.Error("cannot recover a shard from the repository", "group", group.String(), "source", shard.RecoverySource, "error", err)
			_ = syncutil.Sleep(r.Context, system.RetryInterval)
		}
	}
}

// loadReplica erases an older surviving replica only once the newer state is complete.
func (r *Reconciler) loadReplica(group base.GroupID, shard *topology.Shard) error {
	loader, err := r.loadShard(r.Context, group, shard.RecoverySource)
	if err != nil {
		return err
	}
	defer loader.Discard()
	if latest := r.findLoadedPlacement(group); latest == nil || latest.RecoveredReplica != shard.RecoveredReplica {
		return nil
	}
	if err := r.saveLastCopy(r.GetTopology(), group); err != nil {
		return err
	}
	if err := r.installRecoveredState(group, shard, loader); err != nil {
		return err
	}
	r.setTarget(r.GetTopology(), group)
	return nil
}

// installRecoveredState replaces the local replica of group with the only voter, which starts from loader.
func (r *Reconciler) installRecoveredState(group base.GroupID, shard *topology.Shard, loader *storage.Loader) error {
	if err := r.Host.ClearGroup(group, shard.RecoveredReplica-1); err != nil {
		return err
	}
	if err := loader.Install(); err != nil {
		return err
	}
	if err := fault.Inject("recovery.installed"); err != nil {
		return err
	}
	return r.Host.RecoverReplica(group, shard.RecoveredReplica, shard.RecoveryTerm)
}

// mayHaveLastCopy reports whether a recovery, a restore or a rollback may have replaced groups of state, whose node has
// left the topology, without their last writes.
func mayHaveLastCopy(current *topology.Topology, state datadir.QuarantinedState) bool {
	data, readErr := state.ReadTopology()
	cached, err := system.DecodeTopology(data)
	if readErr != nil || err != nil || state.Identity.Token == "" {
		return len(current.LostNodes) > 0 || current.Generation.IsRestored()
	}
	if cached.FindToken(state.Identity.Token) == nil {
		return true // The node has saved the topology of a cluster that gave its id to another node.
	}
	id := cached.FindToken(state.Identity.Token).ID
	// A cluster that was rolled back to before the node joined has not assigned its id, or has given it to another node.
	wasForgotten := id > current.LastNodeID || current.GetNode(id) != nil && current.GetNode(id).Token != state.Identity.Token
	return wasForgotten || cached.GetTimeline() != current.GetTimeline() || system.SpansStartFromCopies(cached.Version, current.Version) || slices.Contains(current.LostNodes, id) || cached.Generation != current.Generation ||
		cached.GetShard(topology.SystemShard).RecoveryTerm != current.GetShard(topology.SystemShard).RecoveryTerm || hasLaterRecovery(current, cached, id)
}

// eraseQuarantine starts the erasure of each state whose node has left the topology.
// It returns the states whose nodes have not left yet.
func (r *Reconciler) eraseQuarantine(current *topology.Topology, states []datadir.QuarantinedState) []datadir.QuarantinedState {
	return slices.DeleteFunc(states, func(state datadir.QuarantinedState) bool {
		isNeeded := slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool {
			// With an unreadable identity, any absent node may be the state's owner.
			return node.Token == state.Identity.Token || (state.Identity.Token == "" && node.IsDown)
		})
		if isNeeded {
			return false
		}
		r.Routines.Go(func() { r.eraseAfterConfirmation(state) })
		return true
	})
}

// ListLogs describes the local replicas, those that are being loaded, and a saved state of the system group.
func (r *Reconciler) ListLogs(current *topology.Topology) (logs []reform.ReplicaLog, err error) {
	for _, replica := range r.Host.ListReplicas() {
		if description, exists := r.Host.DescribeLog(replica.Group); exists {
			logs = append(logs, reform.NewReplicaLog(replica, description))
		}
	}
	for group, hasFailed := range r.loading.Range {
		logs = append(logs, reform.ReplicaLog{Group: group.(base.GroupID), IsActive: !hasFailed.(bool)})
	}
	saved, err := r.findSavedSystemState()
	if saved != nil {
		logs = append(logs, saved.describeLog(current.GetShard(topology.SystemShard)))
	}
	return logs, err
}
