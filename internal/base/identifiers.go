// Package base defines the identifiers and the slot arithmetic that all other packages share.
package base

import (
	"crypto/sha256"
	"errors"
	"fmt"
)

// ErrCorrupt marks stored or received bytes that fail validation, and blocks that a node's disk cannot read.
var ErrCorrupt = errors.New("corrupt data")

// NodeID identifies one node with one data directory. It is never reused. Zero means no node.
type NodeID uint32

// ShardID identifies a contiguous range of slots. Shards are numbered from 1.
type ShardID uint16

// Generation numbers the contents of a cluster. It starts at 1, and each restore uses a higher one.
type Generation uint32

// IsRestored reports whether the groups of the generation start from staged data instead of empty.
func (g Generation) IsRestored() bool { return g > 1 }

// GroupID identifies a Raft group: one shard in one generation, or the system group.
type GroupID uint64

// SystemGroup holds membership, placement and the snapshot catalog.
const SystemGroup GroupID = 0

// NewGroupID returns the group that serves shard in generation.
func NewGroupID(generation Generation, shard ShardID) GroupID {
	return GroupID(generation)<<16 | GroupID(shard)
}

// Generation returns the generation of the group.
func (g GroupID) Generation() Generation { return Generation(g >> 16) }

// Shard returns the shard that the group serves.
func (g GroupID) Shard() ShardID { return ShardID(g) }

func (g GroupID) String() string {
	if g == SystemGroup {
		return "system group"
	}
	return fmt.Sprintf("shard %d (generation %d)", g.Shard(), g.Generation())
}

// ReplicaID is the Raft id of one replica. Within a group it is never reused, and each added
// replica has a higher serial number than all replicas before it.
type ReplicaID uint64

// NewReplicaID returns the id of the replica with the given serial number on node.
func NewReplicaID(serial uint32, node NodeID) ReplicaID {
	return ReplicaID(serial)<<32 | ReplicaID(node)
}

// Node returns the node that stores the replica.
func (r ReplicaID) Node() NodeID { return NodeID(r) }

// Serial returns the serial number of the replica within its group.
func (r ReplicaID) Serial() uint32 { return uint32(r >> 32) }

// FormatNodeNamePrefix returns the start of the name that CLUSTER MYID gives for each node of a cluster.
func FormatNodeNamePrefix(clusterID string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(clusterID)))
}
