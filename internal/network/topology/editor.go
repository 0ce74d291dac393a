package topology

import (
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// Editor builds the next version of a topology. The embedded Topology reflects every edit so far,
// and is the result once editing ends.
type Editor struct {
	*Topology
	// IsChanged is set by every edit.
	IsChanged bool
}

// New returns an editor for version 1 of a cluster. The caller adds nodes, then sets SystemShard
// and a layout.
func New(clusterID string, replicationFactor int, repositoryURL string) *Editor {
	return &Editor{Topology: &Topology{
		ClusterID:         clusterID,
		Version:           1,
		ClusterVersion:    base.MinClusterVersion,
		ReplicationFactor: replicationFactor,
		RepositoryURL:     repositoryURL,
		shards:            make([]*Shard, 1),
	}}
}

// Edit returns an editor for the version after t. It does not modify t.
func (t *Topology) Edit() *Editor {
	next := *t
	next.Version++
	next.Nodes = slices.Clone(t.Nodes)
	next.shards = slices.Clone(t.shards)
	return &Editor{Topology: &next}
}

// ConvertToFork returns the same version of t for the copy with clusterID, which knows neither the repository nor any
// address, leader or timeline of the original. It returns t itself if clusterID is empty or that of t.
func (t *Topology) ConvertToFork(clusterID string) *Topology {
	if clusterID == "" || clusterID == t.ClusterID {
		return t
	}
	fork := t.Edit().Topology
	fork.ClusterID, fork.Version, fork.RepositoryURL, fork.leaders = clusterID, t.Version, "", leaderTable{}
	fork.Documents = maps.Clone(t.Documents)
	for _, key := range [...]string{TimelineKey, TimelineChainKey, TimelineWaitKey} {
		delete(fork.Documents, key)
	}
	for index, original := range fork.Nodes {
		node := *original
		node.ClientAddress, node.PeerAddress, node.AdminAddress = "", "", ""
		fork.Nodes[index] = &node
	}
	return fork
}

// SkipVersions adds count to the version and marks every entry as changed, so that a delta also replaces
// a topology of another history with one of the skipped versions.
func (e *Editor) SkipVersions(count uint64) {
	e.Version += count
	e.removalVersion, e.documentsVersion = e.Version, e.Version
	for index, listed := range e.Nodes {
		node := *listed
		node.Version = e.Version
		e.Nodes[index] = &node
	}
	for id := range e.Groups {
		e.UpdateShard(id, func(*Shard) {})
	}
}

// AddNode adds an active node with a new id, and returns that id.
func (e *Editor) AddNode(endpoint Endpoint) base.NodeID {
	e.LastNodeID++
	e.Nodes = append(e.Nodes, &Node{ID: e.LastNodeID, Endpoint: endpoint, Version: e.Version})
	e.IsChanged = true
	return e.LastNodeID
}

// UpdateNode applies update to a copy of the node, and stores the copy if it differs. It does
// nothing if id is not a member.
func (e *Editor) UpdateNode(id base.NodeID, update func(*Node)) {
	index, found := e.searchNodes(id)
	if !found {
		return
	}
	node := *e.Nodes[index]
	update(&node)
	if node != *e.Nodes[index] {
		node.Version = e.Version
		e.Nodes[index] = &node
		e.IsChanged = true
	}
}

// RemoveNode removes a node that has no replicas. If an operator asked for that, it also revokes the
// node's certificate, unless another member uses it.
func (e *Editor) RemoveNode(id base.NodeID) {
	removed := e.GetNode(id)
	e.Nodes = slices.DeleteFunc(e.Nodes, func(node *Node) bool { return node.ID == id })
	e.removalVersion, e.IsChanged = e.Version, true
	if removed != nil && removed.AdminAddress != "" {
		e.recordFormerAdminAddress(removed.AdminAddress)
	}
	if removed == nil || removed.Mode != ModeRemoving {
		return
	}
	e.RemovedNodes = append(slices.Clip(e.RemovedNodes), id)
	isShared := slices.ContainsFunc(e.Nodes, func(node *Node) bool { return node.CertificateID == removed.CertificateID })
	if removed.CertificateID != "" && !isShared {
		e.RevokedCertificates = append(slices.Clip(e.RevokedCertificates), removed.CertificateID)
	}
}

// MarkAsLost gives a node ModeLost, which is final.
func (e *Editor) MarkAsLost(id base.NodeID) {
	e.UpdateNode(id, func(node *Node) { node.Mode, node.IsDown = ModeLost, true })
	if !slices.Contains(e.LostNodes, id) {
		e.LostNodes, e.removalVersion = append(slices.Clip(e.LostNodes), id), e.Version
	}
}

// unknownNodeCount exceeds the number of nodes that can have joined another history.
const unknownNodeCount = 2000

// ExcludeUnknownNodes marks the ids as lost that another history may have given to further nodes.
func (e *Editor) ExcludeUnknownNodes() {
	for range unknownNodeCount {
		e.LastNodeID++
		e.MarkAsLost(e.LastNodeID)
	}
}

// SetShard replaces the placement of id with shard, of which it takes ownership.
func (e *Editor) SetShard(id base.ShardID, shard *Shard) {
	shard.Version = e.Version
	e.storeShard(id, shard)
	e.IsChanged = true
}

// UpdateShard applies update to a deep copy of the placement of id, and stores the copy.
func (e *Editor) UpdateShard(id base.ShardID, update func(*Shard)) {
	shard := *e.shards[id]
	shard.Replicas, shard.Departing = slices.Clone(shard.Replicas), slices.Clone(shard.Departing)
	update(&shard)
	e.SetShard(id, &shard)
}

// MoveReplica replaces the target replica on node from with a new replica on node to. If from is
// 0 it only adds, and if to is 0 it only removes. Node to must have no replica of the shard.
func (e *Editor) MoveReplica(id base.ShardID, from, to base.NodeID) {
	e.UpdateShard(id, func(shard *Shard) {
		shard.IsMoving = true
		if from != 0 {
			departing := shard.FindReplica(from)
			if shard.Reinstated == departing {
				shard.Reinstated = 0
			}
			shard.Departing = append(shard.Departing, departing)
			shard.Replicas = slices.DeleteFunc(shard.Replicas, func(replica base.ReplicaID) bool { return replica == departing })
		}
		if to != 0 {
			shard.LastSerial++
			shard.Replicas = append(shard.Replicas, base.NewReplicaID(shard.LastSerial, to))
		}
		if from != 0 && shard.PreferredLeader == from {
			shard.PreferredLeader = to
		}
	})
}

// ReinstateReplica makes a departing replica a target again.
func (e *Editor) ReinstateReplica(id base.ShardID, replica base.ReplicaID) {
	e.UpdateShard(id, func(shard *Shard) {
		shard.Departing = slices.DeleteFunc(shard.Departing, func(other base.ReplicaID) bool { return other == replica })
		shard.Replicas, shard.Reinstated = append(shard.Replicas, replica), replica
	})
}

// FinishMove records that the group has reached its target voter set.
func (e *Editor) FinishMove(id base.ShardID) {
	e.UpdateShard(id, func(shard *Shard) { shard.IsMoving, shard.Departing, shard.Reinstated = false, nil, 0 })
}

// SetLayout replaces all shards with those of a new generation.
func (e *Editor) SetLayout(layout Layout) {
	e.resetShards(layout.Generation, len(layout.Shards))
	for index, nodes := range layout.Shards {
		e.SetShard(base.ShardID(index+1), NewShard(nodes))
	}
}

// SetDocument stores a shared document, or deletes it if value is nil.
func (e *Editor) SetDocument(key string, value []byte) {
	documents := make(map[string][]byte, len(e.Documents)+1)
	maps.Copy(documents, e.Documents)
	if value == nil {
		delete(documents, key)
	} else {
		documents[key] = value
	}
	e.Documents, e.documentsVersion = documents, e.Version
	e.IsChanged = true
}

// resetShards drops the placement and the leaders of every group but the system group.
func (t *Topology) resetShards(generation base.Generation, shardCount int) {
	t.Generation = generation
	t.shards = append(t.shards[:1:1], make([]*Shard, shardCount)...)
	coordinator := t.leaders.getEntry(SystemShard)
	t.leaders = leaderTable{}
	t.leaders.setEntry(SystemShard, coordinator)
}
