package health

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Observations is what the coordinator knows beyond the topology. Its methods are deterministic, and
// the simulator runs them too.
type Observations struct {
	// Leaderships is indexed by shard id.
	Leaderships []Leadership
	// Health holds the latest report of each node. A node that has sent none in this term is absent.
	Health map[base.NodeID]NodeHealth
	// ShardUsage is indexed by shard id. If it is nil, sizes are unknown.
	ShardUsage []ShardUsage
	DiskSpace  map[base.NodeID]DiskSpace
	// SchedulerDelays holds the mean time for which the goroutines of each node wait for a processor.
	SchedulerDelays map[base.NodeID]time.Duration
	// SlowNodes has the nodes that pass their leaderships on, because they are much slower than a peer.
	SlowNodes map[base.NodeID]bool
	// NodeUsage lacks the nodes that have reported none.
	NodeUsage   map[base.NodeID]placement.NodeUsage
	Coordinator base.NodeID
	WallTime    time.Time
}

// Leadership is the report of the node that serves a group. Node is 0 if none does.
type Leadership struct {
	Node base.NodeID
	GroupReport
}

// isPlausible reports whether the leader and enough voters are up. Half is enough, because a joint
// configuration lists one voter more than either of its majorities needs.
func (l Leadership) isPlausible(current *topology.Topology) bool {
	upCount := 0
	for _, node := range l.Voters {
		if current.IsUp(node) {
			upCount++
		}
	}
	isCurrentGroup := current.HasGroup(l.Group) && l.Term >= current.GetShard(l.Group.Shard()).RecoveryTerm
	return isCurrentGroup && current.IsUp(l.Node) && 2*upCount >= len(l.Voters)
}

// NewObservations returns observations without any report.
func NewObservations(current *topology.Topology, coordinator base.NodeID, wallTime time.Time) Observations {
	return Observations{
		Leaderships: make([]Leadership, current.GetShardCount()+1), Health: make(map[base.NodeID]NodeHealth), NodeUsage: make(map[base.NodeID]placement.NodeUsage),
		DiskSpace: make(map[base.NodeID]DiskSpace), SchedulerDelays: make(map[base.NodeID]time.Duration), SlowNodes: make(map[base.NodeID]bool),
		Coordinator: coordinator, WallTime: wallTime,
	}
}

// AddLeaderships keeps, for each group, the plausible report with the highest term.
func (o Observations) AddLeaderships(current *topology.Topology, node base.NodeID, reports []GroupReport) {
	for _, report := range reports {
		if candidate := (Leadership{node, report}); candidate.isPlausible(current) && report.Term > o.Leaderships[report.Group.Shard()].Term {
			o.Leaderships[report.Group.Shard()] = candidate
		}
	}
}

// ListDeadLinks returns the pairs of nodes that are up and cannot reach each other, sorted. It omits
// saturated nodes: their probes time out by chance, and their leaderships would saturate their followers.
func (o Observations) ListDeadLinks(current *topology.Topology) (links []topology.Link) {
	saturatedDelay := computeSaturatedDelay(o.SchedulerDelays)
	for node, health := range o.Health {
		for _, peer := range health.UnreachableNodes {
			if current.IsUp(node) && current.IsUp(peer) && max(o.SchedulerDelays[node], o.SchedulerDelays[peer]) < saturatedDelay {
				links = append(links, topology.NewLink(node, peer))
			}
		}
	}
	// A new coordinator keeps a link until both ends have reported. Otherwise it could return its role to a node that gave it up for that link.
	for _, link := range current.DeadLinks {
		_, hasFirstReport := o.Health[link[0]]
		_, hasSecondReport := o.Health[link[1]]
		if current.IsUp(link[0]) && current.IsUp(link[1]) && (!hasFirstReport || !hasSecondReport) {
			links = append(links, link)
		}
	}
	slices.SortFunc(links, func(a, b topology.Link) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(links)
}

// ListShardBytes returns the size of each shard, or nil. A shard without a leader has no report, and gets
// the median size, so that its nodes do not look empty.
func (o Observations) ListShardBytes() (shardBytes []int64) {
	var reported []int64
	for id, usage := range o.ShardUsage {
		if id != int(topology.SystemShard) && o.Leaderships[id].Node != 0 {
			reported = append(reported, usage.StoredBytes)
		}
	}
	if len(reported) == 0 {
		return nil
	}
	slices.Sort(reported)
	for id, usage := range o.ShardUsage {
		if o.Leaderships[id].Node == 0 {
			usage.StoredBytes = reported[len(reported)/2]
		}
		shardBytes = append(shardBytes, usage.StoredBytes)
	}
	return shardBytes
}

// ListVoters returns the voters of a group according to its leader, or its target if it has no leader.
func (o Observations) ListVoters(current *topology.Topology, id base.ShardID) []base.NodeID {
	if shard := current.GetShard(id); o.Leaderships[id].Node == 0 || !o.isChangingVoters(current, id) {
		return shard.ListNodes()
	}
	return o.Leaderships[id].Voters
}

// isChangingVoters reports whether group id is moving, or its leader has other voters than its target. The latter
// follows a start from copies that span a move.
func (o Observations) isChangingVoters(current *topology.Topology, id base.ShardID) bool {
	shard, leader := current.GetShard(id), o.Leaderships[id]
	lacksVote := func(replica base.ReplicaID) bool { return !slices.Contains(leader.Voters, replica.Node()) }
	return shard.IsMoving || leader.Node != 0 && (len(leader.Voters) != len(shard.Replicas) || slices.ContainsFunc(shard.Replicas, lacksVote))
}

// CanTakeWrites reports whether the replica of group id on node is listed, is up to date and has a usable disk.
func (o Observations) CanTakeWrites(current *topology.Topology, id base.ShardID, node base.NodeID) bool {
	health := o.Health[node]
	hasUsableDisk := health.DiskError == "" && !health.IsDiskFull && len(health.AwaitedNodes) == 0
	isRunning := current.GetNode(node).IsWorking() && !health.IsStopping && current.GetShard(id).FindReplica(node) != 0
	return isRunning && hasUsableDisk && !slices.Contains(o.Leaderships[id].LaggingVoters, node)
}
