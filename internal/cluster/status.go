package cluster

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The values of NodeStatus.State.
const (
	StateUp   = "UP"
	StateDown = "DOWN"
)

// Status is the coordinator's view of the cluster.
type Status struct {
	ClusterID         string          `json:"cluster_id"`
	Coordinator       base.NodeID     `json:"coordinator"`
	SystemVoters      []base.NodeID   `json:"system_voters"`
	Generation        base.Generation `json:"generation"`
	Repository        string          `json:"repository"`
	ReplicationFactor int             `json:"replication_factor"`
	ShardCount        int             `json:"shard_count"`
	// UnavailableShardCount counts shards without a serving leader.
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// UnderReplicatedShardCount counts shards that lack a voter or depend on one that is down.
	UnderReplicatedShardCount int `json:"under_replicated_shard_count"`
	// MisplacedLeaderCount counts shards whose leader is about to pass leadership to another node.
	MisplacedLeaderCount int `json:"misplaced_leader_count"`
	// MovingShardCount counts groups whose replicas are changing, the system group included.
	MovingShardCount int          `json:"moving_shard_count"`
	Nodes            []NodeStatus `json:"nodes"`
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
	State         string      `json:"state"`
	Mode          string      `json:"mode"`
	IsSlow        bool        `json:"is_slow"`
	LeaderCount   int         `json:"leader_count"`
	ReplicaCount  int         `json:"replica_count"`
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
}

// GetStatus summarizes the topology and the leaders' reports. It makes no call.
func (c *Coordinator) GetStatus() Status {
	current := c.GetTopology()
	system := current.GetShard(topology.SystemShard)
	status := Status{
		ClusterID:         current.ClusterID,
		Coordinator:       c.member.GetID(),
		SystemVoters:      system.ListNodes(),
		Generation:        current.Generation,
		Repository:        current.RepositoryURL,
		ReplicationFactor: current.ReplicationFactor,
		ShardCount:        current.GetShardCount(),
		Nodes:             make([]NodeStatus, len(current.Nodes)),
	}
	if system.IsMoving {
		status.MovingShardCount++
	}
	leaderCounts, replicaCounts := make(map[base.NodeID]int), make(map[base.NodeID]int)
	for _, shard := range c.listShards(current) {
		leaderCounts[shard.Leader]++
		for _, node := range shard.Replicas {
			replicaCounts[node]++
		}
		if isUnderReplicated(current, shard) {
			status.UnderReplicatedShardCount++
		}
		if chosen := placement.ChooseLeader(current, shard.ID, shard.Leader); shard.Leader != 0 && chosen != 0 && chosen != shard.Leader {
			status.MisplacedLeaderCount++
		}
		if shard.TargetReplicas != nil {
			status.MovingShardCount++
		}
	}
	status.UnavailableShardCount = leaderCounts[0]
	for index, node := range current.Nodes {
		status.Nodes[index] = NodeStatus{
			ID: node.ID, ClientAddress: node.ClientAddress, PeerAddress: node.PeerAddress, AdminAddress: node.AdminAddress,
			Zone: node.Zone, State: StateUp, Mode: node.Mode.String(), IsSlow: node.IsSlow,
			LeaderCount: leaderCounts[node.ID], ReplicaCount: replicaCounts[node.ID],
		}
		if node.IsDown {
			status.Nodes[index].State = StateDown
		}
	}
	return status
}

// isUnderReplicated reports whether shard tolerates fewer failures than its replica count implies.
// Until a move is finished, a follower may not know that the change is committed, so an election may
// need a majority of the old voters too. Those of a growing group are too few.
func isUnderReplicated(current *topology.Topology, shard ShardStatus) bool {
	placed := current.GetShard(shard.ID)
	isGrowing := placed.IsMoving && len(placed.Departing) == 0
	isOldVoterDown := slices.ContainsFunc(placed.Departing, func(replica base.ReplicaID) bool { return !current.IsUp(replica.Node()) })
	return isGrowing || isOldVoterDown || countUp(current, shard.Replicas) < max(current.ReplicationFactor, len(shard.Replicas))
}

// ListShards describes every shard, in slot order.
func (c *Coordinator) ListShards() []ShardStatus { return c.listShards(c.GetTopology()) }

func (c *Coordinator) listShards(current *topology.Topology) []ShardStatus {
	leaderships := c.listLeaderships(current)
	c.addRecentLeaderships(current, leaderships)
	shards := make([]ShardStatus, 0, current.GetShardCount())
	for id, shard := range current.Shards {
		start, end := base.GetSlotRange(id, current.GetShardCount())
		status := ShardStatus{ID: id, FirstSlot: start, LastSlot: end - 1, Leader: leaderships[id].node, Replicas: shard.ListNodes()}
		if shard.IsMoving {
			status.TargetReplicas = status.Replicas
			if status.Leader != 0 {
				status.Replicas = leaderships[id].Voters
			}
		}
		shards = append(shards, status)
	}
	return shards
}
