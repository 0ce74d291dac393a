package health

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The values of NodeStatus.State.
const (
	StateUp   = "UP"
	StateDown = "DOWN"
)

// Status is the coordinator's view of the cluster.
type Status struct {
	ClusterID string `json:"cluster_id"`
	// IsHealthy is set if every replica of every group can take writes, every group keeps its majority if any one node stops, and NeedsRepair is false.
	IsHealthy    bool            `json:"is_healthy"`
	Coordinator  base.NodeID     `json:"coordinator"`
	SystemVoters []base.NodeID   `json:"system_voters"`
	Generation   base.Generation `json:"generation"`
	// AwaitsInitialRestore is set, and IsHealthy is not, until the restore of `init --restore-from` has switched.
	AwaitsInitialRestore bool `json:"awaits_initial_restore,omitempty"`
	// SupportedClusterVersion is the highest version that every node supports.
	ClusterVersion          base.ClusterVersion `json:"cluster_version"`
	SupportedClusterVersion base.ClusterVersion `json:"supported_cluster_version"`
	Repository              string              `json:"repository"`
	ReplicationFactor       int                 `json:"replication_factor"`
	ShardCount              int                 `json:"shard_count"`
	// UnavailableShardCount counts shards without a serving leader.
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// HasPartialTransactions is set while cuts are PARTIAL. RefusingShardCount counts the shards that refuse clients for that reason.
	HasPartialTransactions bool `json:"has_partial_transactions"`
	RefusingShardCount     int  `json:"refusing_shard_count"`
	// UncheckedShardCount counts the shards that refuse clients until the checksum round after a redo or a restart has ended.
	UncheckedShardCount int `json:"unchecked_shard_count"`
	// UnderReplicatedShardCount counts shards that lack a voter, or have one that cannot take writes.
	UnderReplicatedShardCount int `json:"under_replicated_shard_count"`
	// IsSystemGroupUnderReplicated is set if a voter of the system group cannot take writes.
	IsSystemGroupUnderReplicated bool `json:"is_system_group_under_replicated"`
	// ZoneDependentShardCount counts shards that lose their majority with several nodes of one zone.
	ZoneDependentShardCount int `json:"zone_dependent_shard_count"`
	// IsSystemGroupZoneDependent is set if the system group does.
	IsSystemGroupZoneDependent bool `json:"is_system_group_zone_dependent"`
	// MisplacedLeaderCount counts shards whose leader is about to pass leadership to another node.
	MisplacedLeaderCount int `json:"misplaced_leader_count"`
	// MovingShardCount counts groups whose replicas are changing, the system group included.
	MovingShardCount int `json:"moving_shard_count"`
	// SilentNodes are up by their last reports, but have not answered the probe of CheckRoute.
	SilentNodes []base.NodeID `json:"silent_nodes,omitempty"`
	// DeadLinks lists the pairs of nodes that are up and cannot reach each other.
	DeadLinks []topology.Link `json:"dead_links,omitempty"`
	Nodes     []NodeStatus    `json:"nodes"`
	// Sections holds the JSON objects that other packages add. They are top-level fields in JSON.
	Sections map[string]json.RawMessage `json:"-"`
}

// statusFields is Status without its JSON methods.
type statusFields Status

// MarshalJSON adds Sections to the fields.
func (s Status) MarshalJSON() ([]byte, error) {
	fields, err := json.Marshal(statusFields(s))
	if err != nil || len(s.Sections) == 0 {
		return fields, err
	}
	sections, err := json.Marshal(s.Sections)
	if err != nil {
		return nil, err
	}
	return slices.Concat(fields[:len(fields)-1], []byte(","), sections[1:]), nil
}

// UnmarshalJSON collects the fields whose value is an object into Sections.
func (s *Status) UnmarshalJSON(data []byte) error {
	err := errors.Join(json.Unmarshal(data, (*statusFields)(s)), json.Unmarshal(data, &s.Sections))
	maps.DeleteFunc(s.Sections, func(_ string, value json.RawMessage) bool { return value[0] != '{' })
	return err
}

// NodeStatus describes one node. Its counts exclude the system group.
type NodeStatus struct {
	ID            base.NodeID `json:"id"`
	ClientAddress string      `json:"client_address"`
	PeerAddress   string      `json:"peer_address"`
	AdminAddress  string      `json:"admin_address"`
	Zone          string      `json:"zone"`
	Version       string      `json:"version"`
	State         string      `json:"state"`
	Mode          string      `json:"mode"`
	IsSlow        bool        `json:"is_slow"`
	// IsPartitioned is set while the node leads nothing because of a dead link.
	IsPartitioned bool `json:"is_partitioned"`
	// SchedulerDelayMicros is the mean time for which its goroutines wait for a processor.
	SchedulerDelayMicros int64 `json:"scheduler_delay_us"`
	LeaderCount          int   `json:"leader_count"`
	ReplicaCount         int   `json:"replica_count"`
	// LaggingReplicaCount counts the replicas that cannot take writes.
	LaggingReplicaCount int `json:"lagging_replica_count"`
	// StoredBytes sums the sizes of the node's shards, as their leaders measure them.
	StoredBytes   int64 `json:"stored_bytes"`
	DiskFreeBytes int64 `json:"disk_free_bytes"`
	NodeHealth
	placement.NodeUsage
	// ShardLoad sums the shards that the node leads.
	ShardLoad
}

// IsLeaving reports whether topology.Mode.IsLeaving holds for the node.
func (s NodeStatus) IsLeaving() bool {
	for mode := range topology.ModeLost + 1 {
		if mode.String() == s.Mode {
			return mode.IsLeaving()
		}
	}
	return false
}

// ShardStatus describes one shard.
type ShardStatus struct {
	ID        base.ShardID `json:"id"`
	FirstSlot base.Slot    `json:"first_slot"`
	LastSlot  base.Slot    `json:"last_slot"`
	// Leader is 0 while the shard is unavailable.
	Leader base.NodeID `json:"leader"`
	// Replicas lists the current voters. TargetReplicas is set while they are changing.
	Replicas       []base.NodeID `json:"replicas"`
	TargetReplicas []base.NodeID `json:"target_replicas,omitempty"`
	// LaggingReplicas lists the voters that are down, are catching up, have no usable disk, or are not in the topology.
	LaggingReplicas []base.NodeID `json:"lagging_replicas,omitempty"`
	// HomeNodes is set while load has displaced the shard from them. The first is its leader.
	HomeNodes []base.NodeID `json:"home_nodes,omitempty"`
	ShardUsage
	awaitsStartCheck bool
}

// GetStatus summarizes the topology and the nodes' reports. It makes no call.
func (m *Monitor) GetStatus() Status {
	current := m.GetTopology()
	observed := m.ObserveForStatus(current)
	status := Status{
		ClusterID:                    current.ClusterID,
		Coordinator:                  observed.Coordinator,
		SystemVoters:                 current.GetShard(topology.SystemShard).ListNodes(),
		Generation:                   current.Generation,
		ClusterVersion:               current.ClusterVersion,
		SupportedClusterVersion:      system.FindCommonVersion(current),
		Repository:                   current.RepositoryURL,
		ReplicationFactor:            current.ReplicationFactor,
		ShardCount:                   current.GetShardCount(),
		IsSystemGroupUnderReplicated: isUnderReplicated(current, observed.describeShard(current, topology.SystemShard)),
		DeadLinks:                    observed.ListDeadLinks(current),
		Nodes:                        make([]NodeStatus, len(current.Nodes)),
	}
	nodes := make(map[base.NodeID]*NodeStatus)
	for index, node := range current.Nodes {
		status.Nodes[index] = NodeStatus{
			ID: node.ID, ClientAddress: node.ClientAddress, PeerAddress: node.PeerAddress, AdminAddress: node.AdminAddress,
			Zone: node.Zone, Version: node.Release, State: StateDown, Mode: node.Mode.String(), IsSlow: observed.SlowNodes[node.ID] || node.IsBlamed, IsPartitioned: node.IsPartitioned,
			SchedulerDelayMicros: observed.SchedulerDelays[node.ID].Microseconds(),
			DiskFreeBytes:        observed.DiskSpace[node.ID].FreeBytes, NodeHealth: observed.Health[node.ID], NodeUsage: observed.NodeUsage[node.ID],
		}
		if !node.IsDown {
			status.Nodes[index].State = StateUp
		}
		nodes[node.ID] = &status.Nodes[index]
	}
	for id, placed := range current.Groups {
		if placed.IsMoving {
			status.MovingShardCount++
		}
		if id != topology.SystemShard {
			status.countShard(current, observed.describeShard(current, id), nodes)
		}
	}
	isFullyReplicated := status.UnavailableShardCount == 0 && status.UnderReplicatedShardCount == 0 && !status.IsSystemGroupUnderReplicated
	if current.IsTimelineWaiting() {
		status.UnavailableShardCount, isFullyReplicated = status.ShardCount, false
	}
	status.HasPartialTransactions, status.RefusingShardCount = current.HasPartialTransactions(), len(current.ListRefusingShards())
	toleratesAStop := isFullyReplicated && len(status.DeadLinks) == 0 && status.HasRedundancy()
	status.AwaitsInitialRestore = current.AwaitsInitialRestore()
	status.IsHealthy = toleratesAStop && !status.NeedsRepair() && status.UncheckedShardCount == 0 && !status.AwaitsInitialRestore
	status.IsSystemGroupZoneDependent = IsZoneDependent(current, status.SystemVoters, len(status.SystemVoters))
	return status
}

// NeedsRepair reports whether partial transactions clear IsHealthy. Before base.FeatureTransactionChecksum they do not,
// because the rolling upgrade waits for IsHealthy, which release 0.2.1 reports in the same state.
func (s *Status) NeedsRepair() bool {
	return s.HasPartialTransactions && s.ClusterVersion.Supports(base.FeatureTransactionChecksum)
}

// ProbeNodes clears status.IsHealthy if a node has failed since its last report.
func (m *Monitor) ProbeNodes(ctx context.Context, status *Status) {
	status.addSilentNodes(func(id base.NodeID) bool {
		isDirect, isIndirect := m.prober.ProbeNode(ctx, id, system.CallTimeout, system.CallTimeout)
		return isDirect || isIndirect
	})
}

func (s *Status) addSilentNodes(probe func(base.NodeID) (hasAnswered bool)) {
	var voters []base.NodeID
	for _, node := range s.Nodes {
		if s.IsHealthy && (node.ReplicaCount > 0 || slices.Contains(s.SystemVoters, node.ID)) {
			voters = append(voters, node.ID)
		}
	}
	s.SilentNodes = syncutil.FilterConcurrently(voters, func(id base.NodeID) bool { return !probe(id) })
	s.IsHealthy = s.IsHealthy && len(s.SilentNodes) == 0
}

// HasRedundancy reports whether the shards and the system group have enough voters to lose one.
func (s Status) HasRedundancy() bool {
	return min(s.ReplicationFactor, len(s.SystemVoters)) >= placement.MinRedundantVoterCount
}

// IsZoneDependent reports whether a group of voterCount voters loses its majority with several of voters that share a zone.
func IsZoneDependent(current *topology.Topology, voters []base.NodeID, voterCount int) bool {
	zoneCounts, maxZoneCount := make(map[string]int), 0
	for _, id := range voters {
		if zone := current.GetNode(id).Zone; zone != "" {
			zoneCounts[zone]++
			maxZoneCount = max(maxZoneCount, zoneCounts[zone])
		}
	}
	return maxZoneCount > 1 && 2*maxZoneCount >= voterCount
}

func (s *Status) countShard(current *topology.Topology, shard ShardStatus, nodes map[base.NodeID]*NodeStatus) {
	var targets []base.NodeID
	for _, id := range shard.Replicas {
		node := nodes[id]
		if node == nil {
			continue
		}
		node.ReplicaCount++
		node.StoredBytes += shard.StoredBytes
		if id == shard.Leader {
			node.LeaderCount++
			node.Add(shard.ShardLoad)
		}
		if slices.Contains(shard.LaggingReplicas, id) {
			node.LaggingReplicaCount++
		}
		if current.GetShard(shard.ID).HasTarget(id) {
			targets = append(targets, id)
		}
	}
	if IsZoneDependent(current, targets, current.ReplicationFactor) {
		s.ZoneDependentShardCount++
	}
	if isUnderReplicated(current, shard) {
		s.UnderReplicatedShardCount++
	}
	if group := current.GetGroupID(shard.ID); current.IsRedoPending(group) || current.IsUnchecked(group) || shard.awaitsStartCheck {
		s.UncheckedShardCount++
	}
	if shard.Leader == 0 || shard.awaitsStartCheck {
		s.UnavailableShardCount++
	} else if chosen := placement.ChooseLeader(current, shard.ID, shard.Leader); chosen != 0 && chosen != shard.Leader {
		s.MisplacedLeaderCount++
	}
}

// IsRebuilding reports whether the running move of shard adds a missing voter or replaces a failed one.
func IsRebuilding(current *topology.Topology, shard *topology.Shard) bool {
	addsVoter := shard.IsMoving && len(shard.Departing) == 0
	return addsVoter || slices.ContainsFunc(shard.Departing, func(replica base.ReplicaID) bool { return !current.GetNode(replica.Node()).IsWorking() })
}

// isUnderReplicated reports whether shard tolerates fewer failures than its replica count implies.
// Until a move is finished, a follower may not know that the change is committed, so an election may
// need a majority of the old voters too.
func isUnderReplicated(current *topology.Topology, shard ShardStatus) bool {
	lacksVoter := shard.ID != topology.SystemShard && len(shard.Replicas) < current.ReplicationFactor
	placed := current.GetShard(shard.ID)
	hasOtherVoters := !placed.IsMoving && shard.TargetReplicas != nil
	return lacksVoter || hasOtherVoters || len(shard.LaggingReplicas) > 0 || IsRebuilding(current, placed)
}

// ListShards describes every shard, in slot order.
func (m *Monitor) ListShards() []ShardStatus {
	current := m.GetTopology()
	observed := m.ObserveForStatus(current)
	shards := make([]ShardStatus, 0, current.GetShardCount())
	for id := range current.Shards {
		shard := observed.describeShard(current, id)
		start, end := base.GetSlotRange(id, current.GetShardCount())
		shard.FirstSlot, shard.LastSlot = start, end-1
		shards = append(shards, shard)
	}
	return shards
}

func (o Observations) describeShard(current *topology.Topology, id base.ShardID) ShardStatus {
	status := ShardStatus{ID: id, Leader: o.Leaderships[id].Node, Replicas: o.ListVoters(current, id), HomeNodes: current.GetShard(id).HomeNodes, ShardUsage: o.ShardUsage[id]}
	status.awaitsStartCheck = o.Leaderships[id].AwaitsStartCheck
	if o.isChangingVoters(current, id) {
		status.TargetReplicas = current.GetShard(id).ListNodes()
	}
	for _, node := range status.Replicas {
		if !o.CanTakeWrites(current, id, node) {
			status.LaggingReplicas = append(status.LaggingReplicas, node)
		}
	}
	return status
}
