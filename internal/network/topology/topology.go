// Package topology defines the immutable description of a cluster that every node holds: its
// nodes, the placement of its shards and their last known leaders. It performs no I/O.
package topology

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

// SystemShard is the shard id under which GetShard and GetLeader describe the system group.
const SystemShard base.ShardID = 0

// MaxReplicationFactor is the largest number of replicas per shard.
const MaxReplicationFactor = 7

// Mode is the administrative state of a node.
type Mode uint8

const (
	// ModeActive nodes store and lead shards.
	ModeActive Mode = iota
	// ModeLeadersDrained nodes keep their replicas, even while they are down, and lead nothing.
	ModeLeadersDrained
	// ModeDrained nodes lead nothing and give up every replica that another node can take.
	ModeDrained
	// ModeRemoving nodes give up all replicas and then leave the cluster.
	ModeRemoving
	// ModeReplaced nodes leave like ModeRemoving, because their server came back with another data
	// directory. They become active again if the original directory returns first.
	ModeReplaced
	// ModeLost nodes were absent when `shard recover` re-formed one of their groups. No peer talks to
	// them again, and they leave like ModeRemoving, but keep their data.
	ModeLost
)

// IsLeaving reports whether the node is removed once it has no replicas.
func (m Mode) IsLeaving() bool { return m == ModeRemoving || m == ModeReplaced || m == ModeLost }

func (m Mode) String() string {
	return [...]string{"ACTIVE", "LEADERS_DRAINED", "DRAINED", "REMOVING", "REPLACED", "LOST"}[m]
}

// Endpoint is what a server process states about itself.
type Endpoint struct {
	// Token identifies the data directory, so that a repeated join yields the same node id.
	Token         string
	ClientAddress string
	PeerAddress   string
	AdminAddress  string
	Zone          string
	// MountPoint is that of the file system with the data directory.
	MountPoint string
	// Release is the version of the program, which supports cluster versions up to MaxClusterVersion.
	Release           string
	MaxClusterVersion base.ClusterVersion
}

// Node is one member of the cluster.
type Node struct {
	ID base.NodeID
	Endpoint
	Mode Mode
	// IsDown is set while the coordinator cannot reach the node.
	IsDown bool
	// IsFaulty is set while the node reports that its disk does not work.
	IsFaulty bool
	// FailureTimeMillis is the coordinator's wall time at which the node became down or faulty, or 0.
	FailureTimeMillis int64
	// IsPartitioned is set while the node is excluded from leadership because it cannot exchange
	// messages with another node that is up.
	IsPartitioned bool
	// CertificateID identifies the key of the node's certificate. It is empty without TLS.
	CertificateID string
	// DisplacementTimeMillis is the coordinator's wall time at which the node, with an empty data
	// directory, took the address of another one. It is 0 once the other's disk is unlikely to return.
	DisplacementTimeMillis int64
	// IsBlamed is set while the node is excluded from leadership because it keeps failing snapshots.
	IsBlamed bool
	// Version is the topology version that last changed this entry.
	Version uint64
}

// CanLead reports whether leadership may be given to the node. A nil node cannot lead.
func (n *Node) CanLead() bool { return n.CanStore() && !n.IsBlamed && !n.IsPartitioned }

// CanStore reports whether replicas may be given to the node. A nil node cannot store.
func (n *Node) CanStore() bool { return n.IsWorking() && n.Mode == ModeActive }

// IsWorking reports whether the node is up and its disk works. A nil node does not work.
func (n *Node) IsWorking() bool { return n != nil && !n.IsDown && !n.IsFaulty }

// Shard is the placement of one Raft group.
type Shard struct {
	// Replicas is the target voter set. A node has at most one entry in Replicas and Departing.
	Replicas []base.ReplicaID
	// Departing lists replicas that must be kept until the group has reached Replicas.
	Departing []base.ReplicaID
	// IsMoving is set from a change of Replicas until the group has reached it.
	IsMoving bool
	// IsPinned exempts a shard that an operator moved from balancing.
	IsPinned bool
	// HomeNodes lists the nodes that had the shard before load displaced it, the leader first. It is nil
	// for a shard that is not displaced.
	HomeNodes []base.NodeID
	// IsFenced makes every node refuse the shard's commands. A restore sets it for a shard that has no
	// majority, and so cannot log a fence.
	IsFenced bool
	// Reinstated is a target replica that was departing until its move was reverted, or 0.
	Reinstated base.ReplicaID
	// RecoveredReplica is the replica from which `shard recover` last re-formed the group, or 0. Entries
	// that were committed before may be missing since then. The group's terms start at RecoveryTerm.
	RecoveredReplica base.ReplicaID
	RecoveryTerm     uint64
	// RecoverySource is the snapshot or recovery point that RecoveredReplica starts from. If it is
	// empty, that replica continues the previous one on its node.
	RecoverySource string
	// LastSerial is the highest serial number given to a replica of the group.
	LastSerial uint32
	// InitialCount is the number of replicas that the group was created with.
	InitialCount uint32
	// InitialLeader is assumed to lead until a leader reports otherwise.
	InitialLeader base.NodeID
	// PreferredLeader leads whenever it can. Zero means no preference.
	PreferredLeader base.NodeID
	// Version is the topology version that last changed this entry.
	Version uint64
}

// NewShard returns the placement of a new group on nodes, the first of which leads.
func NewShard(nodes []base.NodeID) *Shard {
	count := uint32(len(nodes))
	shard := &Shard{LastSerial: count, InitialCount: count, InitialLeader: nodes[0], PreferredLeader: nodes[0]}
	for index, node := range nodes {
		shard.Replicas = append(shard.Replicas, base.NewReplicaID(uint32(index+1), node))
	}
	return shard
}

// ListInitialVoters returns the voter set that the group was created with, if replica belongs to it
// and no move has removed one of them. Otherwise it returns nil, and replica needs a state
// transfer. Until then the other voters may have applied nothing, and so have no state to send.
func (s *Shard) ListInitialVoters(replica base.ReplicaID) []base.ReplicaID {
	voters := slices.DeleteFunc(slices.Concat(s.Replicas, s.Departing), func(id base.ReplicaID) bool { return id.Serial() > s.InitialCount })
	if len(voters) < int(s.InitialCount) || !slices.Contains(voters, replica) {
		return nil
	}
	return voters
}

// FindReplica returns the target or departing replica on node, or 0.
func (s *Shard) FindReplica(node base.NodeID) base.ReplicaID {
	for _, replicas := range [...][]base.ReplicaID{s.Replicas, s.Departing} {
		for _, replica := range replicas {
			if replica.Node() == node {
				return replica
			}
		}
	}
	return 0
}

// IsArriving reports whether replica is the one that the running move adds.
func (s *Shard) IsArriving(replica base.ReplicaID) bool {
	return s.IsMoving && replica.Serial() == s.LastSerial && s.LastSerial > s.InitialCount
}

// IsDisplaced reports whether load has moved the shard's leadership or a replica away from HomeNodes.
func (s *Shard) IsDisplaced() bool { return len(s.HomeNodes) > 0 }

// HasTarget reports whether node is in the target voter set.
func (s *Shard) HasTarget(node base.NodeID) bool {
	return slices.ContainsFunc(s.Replicas, func(replica base.ReplicaID) bool { return replica.Node() == node })
}

// ListNodes returns the nodes of the target voter set.
func (s *Shard) ListNodes() []base.NodeID {
	nodes := make([]base.NodeID, len(s.Replicas))
	for index, replica := range s.Replicas {
		nodes[index] = replica.Node()
	}
	return nodes
}

// Link is a pair of nodes, the lower id first.
type Link [2]base.NodeID

// NewLink returns the link between a and b.
func NewLink(a, b base.NodeID) Link { return Link{min(a, b), max(a, b)} }

// Layout is the initial placement of one generation.
type Layout struct {
	Generation base.Generation `json:"generation"`
	// Shards[i] lists the nodes of shard i+1, leader first. NewShard gives their replica ids.
	Shards [][]base.NodeID `json:"shards"`
}

// Topology is one state of the cluster. It and everything reachable from it is read-only, so a
// consumer can cache derived data by pointer identity.
type Topology struct {
	ClusterID string
	// Version counts the changes committed by the system group. Leader reports do not change it.
	Version           uint64
	ClusterVersion    base.ClusterVersion
	Generation        base.Generation
	ReplicationFactor int
	RepositoryURL     string
	// LastNodeID is the highest node id ever assigned.
	LastNodeID base.NodeID
	// Nodes is sorted by id.
	Nodes []*Node
	// RemovedNodes lists the nodes that an operator removed, so that they do not rejoin unaided.
	RemovedNodes []base.NodeID
	// LostNodes lists the nodes that have or had ModeLost.
	LostNodes []base.NodeID
	// RevokedCertificates lists the CertificateID of removed nodes.
	RevokedCertificates []string
	// DeadLinks lists the pairs of nodes that share a group, are up, and cannot reach each other.
	DeadLinks []Link
	// IsReplacing is set while a restore is replacing the contents of Generation.
	IsReplacing bool
	// Documents holds the system group's documents whose key starts with cluster.SharedPrefix.
	Documents map[string][]byte

	// shards is indexed by shard id, including SystemShard.
	shards []*Shard
	// shardsVersion is the highest version in shards.
	shardsVersion uint64
	// nodeGroups caches the last result of ListNodeGroups. Versions with the same shards share it.
	nodeGroups *atomic.Pointer[nodeGroups]
	leaders    leaderTable
	// leaderStamp counts the calls of MergeLeaders that changed an entry, in this process.
	leaderStamp uint32
	// returnedNodes is process-local too.
	returnedNodes []base.NodeID
	// removalVersion and documentsVersion are the versions that last removed a node and last
	// changed Documents.
	removalVersion   uint64
	documentsVersion uint64
}

// GetShardCount returns the number of shards, excluding the system group.
func (t *Topology) GetShardCount() int { return len(t.shards) - 1 }

// GetShard returns the placement of shard, which is SystemShard or from 1 to GetShardCount.
func (t *Topology) GetShard(shard base.ShardID) *Shard { return t.shards[shard] }

// Shards iterates over all shards in slot order, excluding the system group.
func (t *Topology) Shards(yield func(base.ShardID, *Shard) bool) {
	for index, shard := range t.shards[1:] {
		if !yield(base.ShardID(index+1), shard) {
			return
		}
	}
}

// Groups iterates over the system group, as SystemShard, and then over all shards.
func (t *Topology) Groups(yield func(base.ShardID, *Shard) bool) {
	if yield(SystemShard, t.shards[SystemShard]) {
		t.Shards(yield)
	}
}

// GetGroupID returns the Raft group that serves shard in the current generation.
func (t *Topology) GetGroupID(shard base.ShardID) base.GroupID {
	if shard == SystemShard {
		return base.SystemGroup
	}
	return base.NewGroupID(t.Generation, shard)
}

// HasGroup reports whether group is the system group or a shard of the current generation.
func (t *Topology) HasGroup(group base.GroupID) bool {
	return int(group.Shard()) < len(t.shards) && t.GetGroupID(group.Shard()) == group
}

// GetNode returns the node with the given id, or nil.
func (t *Topology) GetNode(id base.NodeID) *Node {
	if index, found := t.searchNodes(id); found {
		return t.Nodes[index]
	}
	return nil
}

// IsUp reports whether id is a member that is not marked as down.
func (t *Topology) IsUp(id base.NodeID) bool {
	node := t.GetNode(id)
	return node != nil && !node.IsDown
}

// FindToken returns the node whose data directory has the given token, or nil.
func (t *Topology) FindToken(token string) *Node {
	for _, node := range t.Nodes {
		if node.Token == token {
			return node
		}
	}
	return nil
}

func (t *Topology) searchNodes(id base.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(t.Nodes, id, func(node *Node, id base.NodeID) int { return cmp.Compare(node.ID, id) })
}
