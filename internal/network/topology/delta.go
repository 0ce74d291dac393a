package topology

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

const deltaFormatVersion = 1

// ErrDeltaGap means that a delta starts after the version to which it was applied.
var ErrDeltaGap = errors.New("topology delta does not follow the local version")

// EncodeDelta encodes the entries that changed after sinceVersion. Every entry carries the version
// of its last change, so any node can produce a delta from any version without keeping a history.
// A sinceVersion of 0 encodes the whole topology. Leader reports are not included.
func (t *Topology) EncodeDelta(sinceVersion uint64) []byte {
	buffer := base.AppendUvarints(nil, deltaFormatVersion, sinceVersion, t.Version)
	buffer = base.AppendBytes(buffer, []byte(t.ClusterID))
	buffer = base.AppendBytes(buffer, []byte(t.RepositoryURL))
	buffer = base.AppendUvarints(buffer, uint64(t.ReplicationFactor), uint64(t.LastNodeID), t.removalVersion,
		t.documentsVersion, uint64(t.Generation), uint64(t.GetShardCount()))
	if t.removalVersion > sinceVersion {
		buffer = base.AppendUvarints(buffer, uint64(len(t.Nodes)))
		for _, node := range t.Nodes {
			buffer = base.AppendUvarints(buffer, uint64(node.ID))
		}
		buffer = base.AppendUvarints(buffer, uint64(len(t.RemovedNodes)))
		for _, id := range t.RemovedNodes {
			buffer = base.AppendUvarints(buffer, uint64(id))
		}
	}
	if t.documentsVersion > sinceVersion {
		buffer = base.AppendUvarints(buffer, uint64(len(t.Documents)))
		for _, key := range slices.Sorted(maps.Keys(t.Documents)) {
			buffer = base.AppendBytes(base.AppendBytes(buffer, []byte(key)), t.Documents[key])
		}
	}
	for _, node := range t.Nodes {
		if node.Version > sinceVersion {
			buffer = appendNode(buffer, node)
		}
	}
	buffer = append(buffer, 0) // Node id 0 ends the list.
	for id, shard := range t.shards {
		if shard.Version > sinceVersion {
			buffer = appendShard(base.AppendUvarints(buffer, uint64(id)), shard)
		}
	}
	return buffer
}

// Decode decodes the result of EncodeDelta(0).
func Decode(data []byte) (*Topology, error) { return (*Topology)(nil).ApplyDelta(data) }

// ApplyDelta returns the topology that data describes, with t's leader reports. It returns t itself
// if data is not newer, and ErrDeltaGap if data omits changes that t lacks. A nil t has version 0.
func (t *Topology) ApplyDelta(data []byte) (*Topology, error) {
	decoder := base.NewDecoder(data)
	if decoder.ReadVersion("topology", deltaFormatVersion); decoder.Err() != nil {
		return nil, decoder.Err()
	}
	sinceVersion, version, clusterID := decoder.ReadUvarint(), decoder.ReadUvarint(), string(decoder.ReadBytes())
	if t == nil {
		t = &Topology{ClusterID: clusterID, shards: make([]*Shard, 1)}
	}
	switch {
	case decoder.Err() != nil || version == 0:
		return nil, fmt.Errorf("decode topology header: %w", base.ErrCorrupt)
	case clusterID != t.ClusterID:
		return nil, fmt.Errorf("topology delta is for cluster %q, expected %q", clusterID, t.ClusterID)
	case version <= t.Version:
		return t, nil
	case sinceVersion > t.Version:
		return nil, fmt.Errorf("delta starts at version %d, local version is %d: %w", sinceVersion, t.Version, ErrDeltaGap)
	}
	next := t.Edit().Topology
	next.Version = version
	next.readHeader(&decoder, sinceVersion)
	for id := base.NodeID(decoder.ReadUvarint()); id != 0; id = base.NodeID(decoder.ReadUvarint()) {
		node := readNode(&decoder, id)
		if index, found := next.searchNodes(id); found {
			next.Nodes[index] = node
		} else {
			next.Nodes = slices.Insert(next.Nodes, index, node)
		}
	}
	for decoder.Len() > 0 {
		if id := decoder.ReadUvarint(); id < uint64(len(next.shards)) {
			next.shards[id] = readShard(&decoder)
		} else {
			decoder.Fail("shard id")
		}
	}
	if slices.Contains(next.shards, nil) {
		decoder.Fail("shard list")
	}
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("decode topology version %d: %w", version, err)
	}
	return next, nil
}

// readHeader reads the fields between the cluster id and the node entries.
func (t *Topology) readHeader(decoder *base.Decoder, sinceVersion uint64) {
	t.RepositoryURL = string(decoder.ReadBytes())
	t.ReplicationFactor = int(decoder.ReadUvarint())
	t.LastNodeID = base.NodeID(decoder.ReadUvarint())
	t.removalVersion, t.documentsVersion = decoder.ReadUvarint(), decoder.ReadUvarint()
	generation, shardCount := base.Generation(decoder.ReadUvarint()), decoder.ReadUvarint()
	if shardCount == 0 || shardCount > base.SlotCount {
		decoder.Fail("shard count")
	} else if generation != t.Generation || int(shardCount) != t.GetShardCount() {
		t.resetShards(generation, int(shardCount))
	}
	if t.removalVersion > sinceVersion {
		isMember := make(map[base.NodeID]bool)
		for range decoder.ReadCount() {
			isMember[base.NodeID(decoder.ReadUvarint())] = true
		}
		t.Nodes = slices.DeleteFunc(t.Nodes, func(node *Node) bool { return !isMember[node.ID] })
		t.RemovedNodes = make([]base.NodeID, decoder.ReadCount())
		for index := range t.RemovedNodes {
			t.RemovedNodes[index] = base.NodeID(decoder.ReadUvarint())
		}
	}
	if t.documentsVersion > sinceVersion {
		t.Documents = make(map[string][]byte)
		for range decoder.ReadCount() {
			key := string(decoder.ReadBytes())
			t.Documents[key] = bytes.Clone(decoder.ReadBytes())
		}
	}
}

func appendNode(buffer []byte, node *Node) []byte {
	buffer = base.AppendUvarints(buffer, uint64(node.ID), node.Version, uint64(node.Mode), encodeFlags(node.IsDown, node.IsSlow))
	for _, field := range node.listFields() {
		buffer = base.AppendBytes(buffer, []byte(*field))
	}
	return buffer
}

func readNode(decoder *base.Decoder, id base.NodeID) *Node {
	node := &Node{ID: id, Version: decoder.ReadUvarint(), Mode: Mode(decoder.ReadUint8())}
	if node.Mode > ModeReplaced {
		decoder.Fail("node mode")
	}
	node.IsDown, node.IsSlow = decodeFlags(decoder.ReadUint8())
	for _, field := range node.listFields() {
		*field = string(decoder.ReadBytes())
	}
	return node
}

// listFields returns the fields of the endpoint in encoding order.
func (e *Endpoint) listFields() [5]*string {
	return [...]*string{&e.Token, &e.ClientAddress, &e.PeerAddress, &e.AdminAddress, &e.Zone}
}

func appendShard(buffer []byte, shard *Shard) []byte {
	buffer = base.AppendUvarints(buffer, shard.Version, uint64(shard.LastSerial), uint64(shard.InitialCount),
		uint64(shard.InitialLeader), uint64(shard.PreferredLeader), encodeFlags(shard.IsMoving, shard.IsPinned))
	for _, replicas := range [...][]base.ReplicaID{shard.Replicas, shard.Departing} {
		buffer = base.AppendUvarints(buffer, uint64(len(replicas)))
		for _, replica := range replicas {
			buffer = base.AppendUvarints(buffer, uint64(replica.Serial()), uint64(replica.Node()))
		}
	}
	return buffer
}

func readShard(decoder *base.Decoder) *Shard {
	shard := &Shard{
		Version:         decoder.ReadUvarint(),
		LastSerial:      uint32(decoder.ReadUvarint()),
		InitialCount:    uint32(decoder.ReadUvarint()),
		InitialLeader:   base.NodeID(decoder.ReadUvarint()),
		PreferredLeader: base.NodeID(decoder.ReadUvarint()),
	}
	shard.IsMoving, shard.IsPinned = decodeFlags(decoder.ReadUint8())
	shard.Replicas, shard.Departing = readReplicas(decoder), readReplicas(decoder)
	if len(shard.Replicas) == 0 {
		decoder.Fail("replica list")
	}
	return shard
}

func readReplicas(decoder *base.Decoder) []base.ReplicaID {
	count := decoder.ReadCount()
	if count == 0 {
		return nil
	}
	replicas := make([]base.ReplicaID, count)
	for index := range replicas {
		replicas[index] = base.NewReplicaID(uint32(decoder.ReadUvarint()), base.NodeID(decoder.ReadUvarint()))
	}
	return replicas
}

func encodeFlags(first, second bool) (flags uint64) {
	if first {
		flags |= 1
	}
	if second {
		flags |= 2
	}
	return flags
}

func decodeFlags(flags uint8) (first, second bool) { return flags&1 != 0, flags&2 != 0 }
