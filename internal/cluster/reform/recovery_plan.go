package reform

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A recovery skips the numbers that only the lost nodes may have used.
const (
	// RecoveryGap is added to the terms and the topology version.
	RecoveryGap = 2 * kv.ReformedTermGap
	// unknownReplicaCount is added to the serial numbers of each group when the system group is re-formed. Any other
	// re-formed group skips its own serial numbers.
	unknownReplicaCount = 1 << 12
)

// ErrNoSource means that nothing is left from which to re-form a group.
var ErrNoSource = errors.New("neither a surviving replica, nor a backup and a node to load it")

// ReplicaLog describes one replica for PlanRecovery.
type ReplicaLog struct {
	multiraft.LogDescription
	Group   base.GroupID
	Replica base.ReplicaID
	Voters  []base.ReplicaID
	// IsActive is set if the replica knows a leader, or is being loaded from the repository.
	IsActive bool
	// VoterSets is that of multiraft.ReplicaStatus.
	VoterSets [2][]base.ReplicaID
	// IsHaltedLeader is set if the replica leads, but its damage keeps it from serving.
	IsHaltedLeader bool
	// MayBeRolledBack is set if the disk was once accepted or forked, and the replica has not been current since the process
	// started. It may then lack entries that it has acknowledged. It needs base.FeatureRolledBackLogs.
	MayBeRolledBack bool `json:",omitempty"`
}

// NewReplicaLog describes a replica that exists.
func NewReplicaLog(status multiraft.ReplicaStatus, description multiraft.LogDescription) ReplicaLog {
	isHaltedLeader := description.IsDamaged && status.Leader == status.Replica.Node() && !status.IsServing
	return ReplicaLog{description, status.Group, status.Replica, status.Voters, status.Leader != 0, status.VoterSets, isHaltedLeader, false}
}

// Backup is the newest snapshot or recovery point of the current generation.
type Backup struct {
	ID      string
	CutTime time.Time
	// Positions holds the last entry that the backup has of each shard.
	Positions map[base.ShardID]LogPosition
	// LastGeneration and LastNodeID are the highest that the repository shows the cluster to have had.
	LastGeneration base.Generation
	LastNodeID     base.NodeID
	// PrecedesEvidence is set for a cut of release 0.1, which kept no evidence of the transactions after it.
	PrecedesEvidence bool
	// IsPartial is that of the cut's manifest.
	IsPartial bool
	// FindIntact is set if the cut is damaged. It returns the newest cut in which one shard is intact, or the zero value.
	FindIntact func(base.ShardID) (Backup, error)
}

// selectIntact returns the cut to compare with the survivors of a shard. It replaces the shard's entry in b.Positions
// with that of the result.
func (b Backup) selectIntact(id base.ShardID, survivors []ReplicaLog) (Backup, error) {
	saved, isSaved := b.Positions[id]
	if b.FindIntact == nil || id == topology.SystemShard || isSaved && saved.compare(findBestLog(survivors).getPosition()) <= 0 {
		return b, nil
	}
	intact, err := b.FindIntact(id)
	delete(b.Positions, id)
	maps.Copy(b.Positions, intact.Positions)
	return intact, err
}

// checkTopology fails if b shows that the survivors have missed a change that no plan can make up for.
func (b Backup) checkTopology(current *topology.Topology) error {
	const advice = "give the address of a node that was running then, or else restore the newest cut into a new cluster"
	switch {
	case b.LastGeneration > current.Generation:
		return system.NewInvalidRequestError("a restore has replaced the data of the surviving nodes: they have generation %d, and the repository has the newer generation %d; %s",
			current.Generation, b.LastGeneration, advice)
	case b.LastNodeID > current.LastNodeID:
		return system.NewInvalidRequestError("node %d has joined without the knowledge of the surviving nodes, and may still serve their shards; %s", b.LastNodeID, advice)
	}
	return nil
}

// checkServingGroup fails if b shows that an earlier recovery has re-formed group without survivors.
func (b Backup) checkServingGroup(group base.GroupID, survivors []ReplicaLog) error {
	isCurrent := func(log ReplicaLog) bool {
		return log.Replica == 0 || log.Term+kv.ReformedTermGap > b.Positions[group.Shard()].Term
	}
	if len(survivors) == 0 || slices.ContainsFunc(survivors, isCurrent) {
		return nil
	}
	return system.NewInvalidRequestError("the repository has a newer history of %s than its majority around node %d; if an earlier recovery has excluded those nodes, stop them, and run the command again",
		group, survivors[0].Replica.Node())
}

// LogPosition identifies a Raft entry.
type LogPosition struct{ Term, Index uint64 }

func (p LogPosition) compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// RecoveryPlan re-forms the groups that have lost their majority.
type RecoveryPlan struct {
	// LostNodes are excluded for good, because each has a replica of one of Shards. If those include the
	// system group, any absent node may have one.
	LostNodes []base.NodeID `json:"lost_nodes"`
	// Shards is ordered by id. Id 0 is the system group.
	Shards []ShardRecovery `json:"shards"`
}

// ShardRecovery describes the state from which one group is re-formed.
type ShardRecovery struct {
	ID base.ShardID `json:"id"`
	// Node holds the first replica. It starts from Source, a snapshot or recovery point, if that is set,
	// and otherwise from the replica that it has.
	Node   base.NodeID `json:"node"`
	Source string      `json:"source,omitempty"`
	// IsSourcePartial is that of the Backup, and is known only to the node that has made the plan.
	IsSourcePartial bool `json:"-"`
	// IsComplete is set if the state provably has every acknowledged write.
	IsComplete bool `json:"is_complete"`
	// CompleteTime is a time before which it has every acknowledged write. It is zero if none is known.
	CompleteTime time.Time `json:"complete_until,omitzero"`
	// CompleteIndex is the index up to which the state has the entries that the old group committed.
	CompleteIndex uint64 `json:"complete_index"`
	// The entries after CommitIndex, up to LastIndex, cannot be read until the group is re-formed.
	CommitIndex uint64 `json:"commit_index"`
	LastIndex   uint64 `json:"last_index"`
	Term        uint64 `json:"term"`
	// DamagedNodes have a damaged replica, whose readable keys they save before they erase it.
	DamagedNodes []base.NodeID `json:"damaged_nodes,omitempty"`
}

// PlanRecovery finds the lost groups of current. logs has an entry for each node that responds.
func PlanRecovery(current *topology.Topology, logs map[base.NodeID][]ReplicaLog, backup Backup, now time.Time) (RecoveryPlan, error) {
	if err := cmp.Or(backup.checkTopology(current), checkReplicasExist(current, logs)); err != nil {
		return RecoveryPlan{}, err
	}
	survivors := listSurvivors(current, logs)
	var absentMembers []base.NodeID
	receivers := listReceivers(current, logs)
	for _, node := range current.Nodes {
		if _, isResponsive := logs[node.ID]; !isResponsive && node.Mode != topology.ModeLost {
			absentMembers = append(absentMembers, node.ID)
		}
	}
	plan := RecoveryPlan{LostNodes: []base.NodeID{}, Shards: []ShardRecovery{}}
	for id, shard := range current.Groups {
		absentNodes := listAbsentNodes(shard, logs)
		if !isMajorityLost(shard, survivors[id], absentNodes) {
			if err := backup.checkServingGroup(current.GetGroupID(id), survivors[id]); err != nil {
				return plan, err
			}
			continue
		}
		newestTerm := backup.Positions[id].Term
		intact, err := backup.selectIntact(id, survivors[id])
		if err != nil {
			return plan, fmt.Errorf("find an intact cut of %s: %w", current.GetGroupID(id), err)
		}
		recovery := chooseRecoverySource(current, id, survivors[id], intact)
		// A node that restarts can raise its terms to the Unix time in milliseconds.
		recovery.Term = max(recovery.Term, newestTerm+RecoveryGap, uint64(max(now.UnixMilli(), 0)))
		if recovery.Node == 0 && (recovery.Source == "" || len(receivers) == 0) {
			return plan, fmt.Errorf("%w: %s has %w; start one of its nodes %v, "+
				"or restore a snapshot (into a new cluster, for the system group)", system.ErrInvalidRequest, current.GetGroupID(id), ErrNoSource, absentNodes)
		}
		if recovery.Node == 0 {
			recovery.Node = receivers[len(plan.Shards)%len(receivers)]
		}
		plan.Shards, plan.LostNodes = append(plan.Shards, recovery), append(plan.LostNodes, absentNodes...)
	}
	if _, isLost := plan.SelectSystemGroup(); isLost {
		plan.LostNodes = append(plan.LostNodes, absentMembers...)
	}
	slices.Sort(plan.LostNodes)
	plan.LostNodes = slices.Compact(plan.LostNodes)
	return plan, nil
}

// listSurvivors returns the logs of each group of current, by shard id. They include suspended replicas, which do not vote.
func listSurvivors(current *topology.Topology, logs map[base.NodeID][]ReplicaLog) [][]ReplicaLog {
	survivors := make([][]ReplicaLog, current.GetShardCount()+1)
	for _, node := range current.Nodes {
		for _, log := range logs[node.ID] {
			// The topology need not list a node that has a savedSystemState.
			isSaved := log.Group == base.SystemGroup && log.Replica < current.GetShard(topology.SystemShard).RecoveredReplica && !log.IsActive
			isUnlisted := log.hasState() && !log.IsActive && system.IsUnlistedReplica(current, log.Group, log.Replica)
			if isSaved || isUnlisted || current.HasGroup(log.Group) && current.GetShard(log.Group.Shard()).FindReplica(node.ID) != 0 {
				survivors[log.Group.Shard()] = append(survivors[log.Group.Shard()], log)
			}
		}
	}
	return survivors
}

// FindShardsWithState returns the shards that PlanRecovery can continue from one of logs.
func FindShardsWithState(current *topology.Topology, logs map[base.NodeID][]ReplicaLog) map[base.ShardID]bool {
	hasState := make(map[base.ShardID]bool)
	for id, survivors := range listSurvivors(current, logs) {
		hasState[base.ShardID(id)] = slices.ContainsFunc(survivors, ReplicaLog.hasState)
	}
	return hasState
}

func listAbsentNodes(shard *topology.Shard, logs map[base.NodeID][]ReplicaLog) []base.NodeID {
	return slices.DeleteFunc(system.ListNodes(slices.Concat(shard.Replicas, shard.Departing)), func(node base.NodeID) bool {
		_, isResponsive := logs[node]
		return isResponsive
	})
}

// listReceivers returns the responsive nodes that load shards from a cut. Drained nodes do so if there is no other, because
// undraining one needs the coordinator, which may be lost too.
func listReceivers(current *topology.Topology, logs map[base.NodeID][]ReplicaLog) (receivers []base.NodeID) {
	for mode := topology.ModeActive; mode < topology.ModeReplaced && len(receivers) == 0; mode++ {
		for _, node := range current.Nodes {
			if _, isResponsive := logs[node.ID]; isResponsive && node.Mode == mode && !node.IsFaulty {
				receivers = append(receivers, node.ID)
			}
		}
	}
	return receivers
}

func (l ReplicaLog) getPosition() LogPosition { return LogPosition{l.LastTerm, l.LastIndex} }

// hasState reports whether the replica is intact and has had its first state transfer.
func (l ReplicaLog) hasState() bool { return len(l.Voters) > 0 && !l.IsDamaged }

// findBestLog returns the most up-to-date of the survivors that have a state, or the zero value. Of equal logs it prefers
// that of the proposer, which alone can discard the entries that never committed.
func findBestLog(survivors []ReplicaLog) (best ReplicaLog) {
	for _, log := range survivors {
		if order := log.getPosition().compare(best.getPosition()); log.hasState() && (best.Replica == 0 || order > 0 || order == 0 && log.IsProposer) {
			best = log
		}
	}
	return best
}

// isSuspended reports whether the replica has left shard, and was not replaced by a recovery.
func (l ReplicaLog) isSuspended(shard *topology.Shard) bool {
	return l.Replica >= shard.RecoveredReplica && shard.FindReplica(l.Replica.Node()) != l.Replica
}

func countSurvivingVoters(shard *topology.Shard, survivors []ReplicaLog, voters []base.ReplicaID) (count int) {
	for _, log := range survivors {
		if log.hasState() && !log.isSuspended(shard) && slices.Contains(voters, log.Replica) {
			count++
		}
	}
	return count
}

// isMajorityLost tells a group that cannot elect a leader from one that is about to.
func isMajorityLost(shard *topology.Shard, survivors []ReplicaLog, absentNodes []base.NodeID) bool {
	if !slices.ContainsFunc(survivors, ReplicaLog.hasState) {
		listed := slices.DeleteFunc(slices.Clone(survivors), func(log ReplicaLog) bool { return !slices.Contains(shard.Replicas, log.Replica) })
		// Disks from before a restore lack its shards, so all replicas can await a state transfer.
		areAllWaiting := len(listed) == len(shard.Replicas) && !slices.ContainsFunc(survivors, func(log ReplicaLog) bool { return log.IsActive })
		if areAllWaiting || slices.ContainsFunc(listed, func(log ReplicaLog) bool { return log.IsHaltedLeader }) {
			return true // No replica can give the others a state.
		}
	}
	hasDamage := slices.ContainsFunc(survivors, func(log ReplicaLog) bool { return log.IsDamaged })
	switch {
	case slices.ContainsFunc(survivors, func(log ReplicaLog) bool { return log.IsActive }):
		return false
	case len(absentNodes) == 0 && hasNoCandidate(shard, survivors):
		return true
	case len(absentNodes) == 0 && !hasDamage && shard.RecoverySource == "":
		return false
	}
	lacksMajority := func(voters []base.ReplicaID) bool {
		return 2*countSurvivingVoters(shard, survivors, voters) <= len(voters)
	}
	best := findBestLog(survivors)
	if incoming, outgoing := best.VoterSets[0], best.VoterSets[1]; len(outgoing) > 0 {
		return lacksMajority(incoming) || lacksMajority(outgoing)
	}
	return lacksMajority(best.Voters)
}

// hasNoCandidate reports whether a survivor has a state, but none can be elected even with the votes of all listed replicas.
// That takes disks from both sides of a move.
func hasNoCandidate(shard *topology.Shard, survivors []ReplicaLog) bool {
	states := slices.DeleteFunc(slices.Clone(survivors), func(log ReplicaLog) bool { return !log.hasState() || log.Replica < shard.RecoveredReplica })
	hasMajority := func(voters []base.ReplicaID) bool {
		available := slices.DeleteFunc(slices.Clone(voters), func(id base.ReplicaID) bool {
			// A node creates its listed replica only after it has erased a suspended one.
			return shard.FindReplica(id.Node()) != id || slices.ContainsFunc(states, func(log ReplicaLog) bool { return log.Replica.Node() == id.Node() && log.Replica != id })
		})
		return len(voters) == 0 || 2*len(available) > len(voters)
	}
	return len(states) > 0 && !slices.ContainsFunc(states, func(candidate ReplicaLog) bool {
		lacksCommittedEntry := slices.ContainsFunc(states, func(log ReplicaLog) bool { return log.CommitIndex > candidate.LastIndex })
		return !candidate.isSuspended(shard) && slices.Contains(candidate.Voters, candidate.Replica) && !lacksCommittedEntry &&
			hasMajority(candidate.VoterSets[0]) && hasMajority(candidate.VoterSets[1])
	})
}

func chooseRecoverySource(current *topology.Topology, id base.ShardID, survivors []ReplicaLog, backup Backup) ShardRecovery {
	shard, best := current.GetShard(id), findBestLog(survivors)
	saved, isSaved := backup.Positions[id]
	maxTerm := max(current.GetLeaderTerm(id), saved.Term, shard.RecoveryTerm)
	var damagedNodes []base.NodeID
	for _, log := range survivors {
		maxTerm = max(maxTerm, log.Term)
		if log.IsDamaged && id != topology.SystemShard {
			damagedNodes = append(damagedNodes, log.Replica.Node())
		}
	}
	recovery := ShardRecovery{ID: id, Node: best.Replica.Node(), Term: maxTerm + RecoveryGap, DamagedNodes: damagedNodes}
	// An earlier recovery may have started from less than the backup, and so have reused its last indexes.
	isContinued := isSaved && (saved.Term >= shard.RecoveryTerm || shard.RecoverySource == backup.ID)
	if isContinued {
		recovery.CompleteIndex = saved.Index
	}
	if isSaved && (best.Replica == 0 || saved.compare(best.getPosition()) > 0) {
		recovery.Source, recovery.CompleteTime, recovery.LastIndex = backup.ID, backup.CutTime, saved.Index
		recovery.IsSourcePartial = backup.IsPartial
		return recovery
	}
	// A later leader, of which no survivor need know, may have replaced the entries after CommitIndex.
	recovery.CompleteTime, recovery.CompleteIndex = best.LastContactTime, max(recovery.CompleteIndex, best.CommitIndex)
	recovery.CommitIndex, recovery.LastIndex = best.CommitIndex, best.LastIndex
	if isSaved && backup.CutTime.After(recovery.CompleteTime) {
		recovery.CompleteTime = backup.CutTime
	}
	// Half of the voters include one of every majority, unless the topology has missed a move.
	hasListedVoters := slices.Equal(slices.Sorted(slices.Values(best.Voters)), slices.Sorted(slices.Values(shard.Replicas)))
	reliableLogs := slices.DeleteFunc(slices.Clone(survivors), func(log ReplicaLog) bool { return log.MayBeRolledBack })
	recovery.IsComplete = hasListedVoters && !shard.IsMoving && 2*countSurvivingVoters(shard, reliableLogs, shard.Replicas) >= len(shard.Replicas)
	return recovery
}

// EditTopology excludes the lost nodes, and gives each lost group one voter. The planner adds the others.
func (p RecoveryPlan) EditTopology(editor *topology.Editor) {
	if _, isLost := p.SelectSystemGroup(); isLost {
		// The term follows the clock, so the version also exceeds that of a recovery from other survivors.
		editor.Version = max(editor.Version+RecoveryGap, p.Shards[0].Term)
		for id := range editor.Groups {
			editor.UpdateShard(id, func(shard *topology.Shard) { shard.LastSerial += unknownReplicaCount })
		}
	}
	for _, node := range p.LostNodes {
		editor.MarkAsLost(node)
	}
	for _, recovery := range p.Shards {
		editor.UpdateShard(recovery.ID, func(shard *topology.Shard) {
			shard.LastSerial += unknownReplicaCount // A disk that was copied later than the topology can have higher ones.
			shard.RecoveredReplica, shard.RecoveryTerm, shard.RecoverySource = base.NewReplicaID(shard.LastSerial, recovery.Node), recovery.Term, recovery.Source
			shard.Replicas, shard.IsPinned, shard.HomeNodes = []base.ReplicaID{shard.RecoveredReplica}, false, nil
			if shard.PreferredLeader != 0 {
				shard.PreferredLeader = recovery.Node
			}
		})
		editor.FinishMove(recovery.ID)
	}
}

// SelectSystemGroup returns the part of p that must precede the rest, if it has one.
func (p RecoveryPlan) SelectSystemGroup() (RecoveryPlan, bool) {
	if len(p.Shards) == 0 || p.Shards[0].ID != topology.SystemShard {
		return RecoveryPlan{}, false
	}
	return RecoveryPlan{LostNodes: p.LostNodes, Shards: p.Shards[:1]}, true
}

// ApplyTo implements system.Recovery.
func (p RecoveryPlan) ApplyTo(editor *topology.Editor, plannedVersion uint64) error {
	if editor.IsReplacing {
		return ErrRestoreRunning
	}
	if slices.ContainsFunc(p.Shards, func(shard ShardRecovery) bool { return editor.GetShard(shard.ID).Version > plannedVersion }) {
		return fmt.Errorf("a lost shard has changed since its recovery was planned: %w", system.ErrConflict)
	}
	p.EditTopology(editor)
	return nil
}
