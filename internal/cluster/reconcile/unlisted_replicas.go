package reconcile

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// The topology drops a replica once others have its state, but their disks can have been rolled back since. So an unlisted
// replica is suspended, and erased only once its group has a leader that has its committed entries, or after a dump.
// Until then `shard recover` can continue from it.

const (
	maxLeaderCheckDelay = time.Second
	// unlistedWarningDelay exceeds the time that an election takes.
	unlistedWarningDelay = 10 * time.Second
)

type unlistedReplica struct {
	group base.GroupID
	id    base.ReplicaID
}

// unlistedReplicas tracks the suspended replicas. It is safe for concurrent use.
type unlistedReplicas struct {
	mutex sync.Mutex
	// isRedundant has an entry for each suspended replica, which is true once its group has continued without it.
	isRedundant map[unlistedReplica]bool
	changes     syncutil.Notifier
	// diverged has the replicas with committed entries that their leaders may lack.
	diverged []unlistedReplica
}

// replaceAll forgets the replicas that are not in replicas. It returns the new ones, and the groups of those that must stay.
func (u *unlistedReplicas) replaceAll(replicas []unlistedReplica) (added []unlistedReplica, keptGroups map[base.GroupID]bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	previous := u.isRedundant
	u.isRedundant, keptGroups = make(map[unlistedReplica]bool), make(map[base.GroupID]bool)
	for _, replica := range replicas {
		isRedundant, isKnown := previous[replica]
		u.isRedundant[replica], keptGroups[replica.group] = isRedundant, !isRedundant
		if !isKnown {
			added = append(added, replica)
		}
	}
	return added, keptGroups
}

func (u *unlistedReplicas) isKept(replica unlistedReplica) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isRedundant, isKnown := u.isRedundant[replica]
	return isKnown && !isRedundant
}

func (u *unlistedReplicas) markAsRedundant(replica unlistedReplica) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isRedundant[replica] = true
	u.changes.Notify()
}

func (u *unlistedReplicas) markAsDiverged(replica unlistedReplica) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.diverged = append(u.diverged, replica)
}

func (u *unlistedReplicas) isDiverged(replica unlistedReplica) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Contains(u.diverged, replica)
}

// SuspendUnlistedReplicas keeps the local replicas that current has dropped from forming a second majority of their groups.
// It also suspends the shards of an accepted disk. Call it before the host starts.
func (r *Reconciler) SuspendUnlistedReplicas(current *topology.Topology) {
	replicas := r.Host.ListReplicas()
	for _, replica := range replicas {
		if replica.Group != base.SystemGroup && r.AreShardsSuspended.Load() {
			r.Host.SetTarget(replica.Group, multiraft.Target{IsSuspended: true})
		}
	}
	r.suspendUnlistedReplicas(current, replicas)
}

func (r *Reconciler) suspendUnlistedReplicas(current *topology.Topology, replicas []multiraft.ReplicaStatus) (suspended []unlistedReplica) {
	for _, replica := range replicas {
		if len(replica.Voters) > 0 && system.IsUnlistedReplica(current, replica.Group, replica.Replica) {
			r.Host.SetTarget(replica.Group, multiraft.Target{IsSuspended: true})
			suspended = append(suspended, unlistedReplica{replica.Group, replica.Replica})
		}
	}
	return suspended
}

// deferErasures returns changes without those that would erase one of suspended before its group has continued without it.
func (r *Reconciler) deferErasures(changes []ReplicaChange, suspended []unlistedReplica) []ReplicaChange {
	added, keptGroups := r.unlisted.replaceAll(suspended)
	for _, replica := range added {
		r.Routines.Go(func() { r.waitForLeader(replica) })
	}
	return slices.DeleteFunc(changes, func(change ReplicaChange) bool { return change.Removed != 0 && keptGroups[change.Group] })
}

// waitForLeader marks replica as redundant once another node leads its group, unless it stops being kept before.
func (r *Reconciler) waitForLeader(replica unlistedReplica) {
	startTime, hasWarned := time.Now(), false
	for delay := system.MinRetryDelay; r.unlisted.isKept(replica); delay = min(2*delay, maxLeaderCheckDelay) {
		if r.prepareErasure(replica) {
			r.unlisted.markAsRedundant(replica)
			return
		}
		if !hasWarned && time.Since(startTime) > unlistedWarningDelay {
			hasWarned = true
			r.Logger.Warn("keeping a replica that has moved away, because its shard has no leader; if all nodes of the shard run, run `stillpoint shard recover`", "group", replica.group.String())
		}
		if syncutil.Sleep(r.Context, delay) != nil {
			return
		}
	}
}

// prepareErasure reports whether the group of replica has a leader. If that may lack writes of replica, it stops the node, or has saveLastCopy dump them.
func (r *Reconciler) prepareErasure(replica unlistedReplica) bool {
	log, _ := r.Host.DescribeLog(replica.group)
	var committed []multiraft.EntryID
	if replica.group != base.SystemGroup {
		committed = r.Host.ListLastCommitted()
	}
	err := r.checkLeader(r.Context, r.GetTopology(), replica.group, replica.id, committed)
	switch {
	case errors.Is(err, multiraft.ErrTermUnknown): // That proves no divergence, so the node must not stop.
	case !errors.Is(err, multiraft.ErrDiverged):
		return err == nil
	case !log.LastContactTime.IsZero() && !r.HasCopiedDisk.Load():
		// The replica has served in this process, so the cluster was rolled back without this node.
		r.Fail(err)
		return false
	}
	// This disk may be a later copy among those of a running cluster, which must not stop its node.
	r.unlisted.markAsDiverged(replica)
	return true
}
