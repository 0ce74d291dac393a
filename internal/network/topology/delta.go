package topology

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// legacyFormatVersion is that of release 0.1. It is still read, from logs and cached topologies.
	legacyFormatVersion = 1
	deltaFormatVersion  = 2
)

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
		t.documentsVersion, uint64(t.Generation), uint64(t.GetShardCount()), uint64(t.ClusterVersion), encodeFlags(&t.IsReplacing), uint64(len(t.DeadLinks)))
	for _, link := range t.DeadLinks {
		buffer = base.AppendUvarints(buffer, uint64(link[0]), uint64(link[1]))
	}
	if t.removalVersion > sinceVersion {
		buffer = base.AppendUvarints(buffer, uint64(len(t.Nodes)))
		for _, node := range t.Nodes {
			buffer = base.AppendUvarints(buffer, uint64(node.ID))
		}
		buffer = appendNodeIDs(appendNodeIDs(buffer, t.RemovedNodes), t.LostNodes)
		buffer = base.AppendUvarints(buffer, uint64(len(t.RevokedCertificates)))
		for _, certificateID := range t.RevokedCertificates {
			buffer = base.AppendBytes(buffer, []byte(certificateID))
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
	if t.shardsVersion <= sinceVersion {
		return buffer
	}
	for id, shard := range t.shards {
		if shard.Version > sinceVersion {
			buffer = appendShard(base.AppendUvarints(buffer, uint64(id)), shard)
		}
	}
	return buffer
}

// deltaDecoder reads a delta of either format version.
type deltaDecoder struct {
	base.Decoder
	isLegacy bool
}

// Decode decodes the result of EncodeDelta(0).
func Decode(data []byte) (*Topology, error) { return (*Topology)(nil).ApplyDelta(data) }

// ApplyDelta returns the topology that data describes, with t's leader reports. It returns t itself
// if data is not newer, and ErrDeltaGap if data omits changes that t lacks. A nil t has version 0.
func (t *Topology) ApplyDelta(data []byte) (*Topology, error) {
	decoder := deltaDecoder{Decoder: base.NewDecoder(data), isLegacy: len(data) > 0 && data[0] == legacyFormatVersion}
	if decoder.isLegacy {
		decoder.ReadUint8()
	} else {
		decoder.ReadVersion("topology", deltaFormatVersion)
	}
	if decoder.Err() != nil {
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
			next.storeShard(base.ShardID(id), readShard(&decoder))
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

// ReadDeltaGeneration returns the generation of the topology whose EncodeDelta has returned data, or 0 if data is unreadable.
func ReadDeltaGeneration(data []byte) base.Generation {
	decoder := deltaDecoder{Decoder: base.NewDecoder(data)}
	decoder.ReadVersion("topology", deltaFormatVersion)
	decoder.ReadUvarint()
	decoder.ReadUvarint()
	decoder.ReadBytes()
	header := Topology{shards: make([]*Shard, 1)}
	header.readHeader(&decoder, math.MaxUint64)
	return header.Generation
}

// readHeader reads the fields between the cluster id and the node entries.
func (t *Topology) readHeader(decoder *deltaDecoder, sinceVersion uint64) {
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
	t.ClusterVersion = base.MinClusterVersion
	if !decoder.isLegacy {
		t.ClusterVersion = max(base.ClusterVersion(decoder.ReadUint8()), base.MinClusterVersion)
		if err := t.ClusterVersion.CheckSupport(); err != nil {
			decoder.FailWith(err)
		}
		decoder.readFlags(&t.IsReplacing)
		t.DeadLinks = nil
		for range decoder.ReadCount() {
			t.DeadLinks = append(t.DeadLinks, Link{base.NodeID(decoder.ReadUvarint()), base.NodeID(decoder.ReadUvarint())})
		}
	}
	if t.removalVersion > sinceVersion {
		isMember := make(map[base.NodeID]bool)
		for range decoder.ReadCount() {
			isMember[base.NodeID(decoder.ReadUvarint())] = true
		}
		t.Nodes = slices.DeleteFunc(t.Nodes, func(node *Node) bool { return !isMember[node.ID] })
		t.RemovedNodes = readNodeIDs(decoder)
		if !decoder.isLegacy {
			t.LostNodes, t.RevokedCertificates = readNodeIDs(decoder), nil
			for range decoder.ReadCount() {
				t.RevokedCertificates = append(t.RevokedCertificates, string(decoder.ReadBytes()))
			}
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

func appendNodeIDs(buffer []byte, ids []base.NodeID) []byte {
	buffer = base.AppendUvarints(buffer, uint64(len(ids)))
	for _, id := range ids {
		buffer = base.AppendUvarints(buffer, uint64(id))
	}
	return buffer
}

func readNodeIDs(decoder *deltaDecoder) (ids []base.NodeID) {
	for range decoder.ReadCount() {
		ids = append(ids, base.NodeID(decoder.ReadUvarint()))
	}
	return ids
}

// listFlags returns the flags of the node in encoding order. The last one is read and dropped: releases up to 0.3.1 set it
// for a node that was short of CPU time.
func (n *Node) listFlags() []*bool {
	return []*bool{&n.IsDown, &n.IsBlamed, &n.IsFaulty, &n.IsPartitioned, new(false)}
}

// listStrings returns the text fields of the node in encoding order.
func (n *Node) listStrings(isLegacy bool) []*string {
	fields := []*string{&n.Token, &n.ClientAddress, &n.PeerAddress, &n.AdminAddress, &n.Zone}
	if isLegacy {
		return fields
	}
	return append(fields, &n.MountPoint, &n.Release, &n.CertificateID)
}

func appendNode(buffer []byte, node *Node) []byte {
	buffer = base.AppendUvarints(buffer, uint64(node.ID), node.Version, uint64(node.Mode), encodeFlags(node.listFlags()...))
	for _, field := range node.listStrings(false) {
		buffer = base.AppendBytes(buffer, []byte(*field))
	}
	return base.AppendUvarints(buffer, uint64(node.MaxClusterVersion), uint64(node.FailureTimeMillis), uint64(node.DisplacementTimeMillis))
}

func readNode(decoder *deltaDecoder, id base.NodeID) *Node {
	node := &Node{ID: id, Version: decoder.ReadUvarint(), Mode: Mode(decoder.ReadUint8())}
	if node.Mode > ModeLost {
		decoder.FailWith(fmt.Errorf("node %d has the unknown mode %d: %w", id, uint8(node.Mode), base.ErrUnknownVersion))
	}
	decoder.readFlags(node.listFlags()...)
	for _, field := range node.listStrings(decoder.isLegacy) {
		*field = string(decoder.ReadBytes())
	}
	if !decoder.isLegacy {
		node.MaxClusterVersion = base.ClusterVersion(decoder.ReadUvarint())
		node.FailureTimeMillis, node.DisplacementTimeMillis = int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())
	}
	return node
}

func appendShard(buffer []byte, shard *Shard) []byte {
	isExtended := shard.Reinstated != 0 || shard.RecoveredReplica != 0
	isDisplaced := shard.IsDisplaced()
	buffer = base.AppendUvarints(buffer, shard.Version, uint64(shard.LastSerial), uint64(shard.InitialCount),
		uint64(shard.InitialLeader), uint64(shard.PreferredLeader), encodeFlags(&shard.IsMoving, &shard.IsPinned, &shard.IsFenced, &isExtended, new(false), &isDisplaced))
	if isDisplaced {
		buffer = appendNodeIDs(buffer, shard.HomeNodes)
	}
	if isExtended {
		buffer = base.AppendUvarints(buffer, uint64(shard.Reinstated), uint64(shard.RecoveredReplica), shard.RecoveryTerm)
		buffer = base.AppendBytes(buffer, []byte(shard.RecoverySource))
	}
	for _, replicas := range [...][]base.ReplicaID{shard.Replicas, shard.Departing} {
		buffer = base.AppendUvarints(buffer, uint64(len(replicas)))
		for _, replica := range replicas {
			buffer = base.AppendUvarints(buffer, uint64(replica.Serial()), uint64(replica.Node()))
		}
	}
	return buffer
}

func readShard(decoder *deltaDecoder) *Shard {
	shard := &Shard{
		Version:         decoder.ReadUvarint(),
		LastSerial:      uint32(decoder.ReadUvarint()),
		InitialCount:    uint32(decoder.ReadUvarint()),
		InitialLeader:   base.NodeID(decoder.ReadUvarint()),
		PreferredLeader: base.NodeID(decoder.ReadUvarint()),
	}
	// Release 0.2 sets isHot, which has no effect any more.
	var isExtended, isHot, isDisplaced bool
	decoder.readFlags(&shard.IsMoving, &shard.IsPinned, &shard.IsFenced, &isExtended, &isHot, &isDisplaced)
	if isDisplaced {
		shard.HomeNodes = readNodeIDs(decoder)
	}
	if isExtended {
		shard.Reinstated, shard.RecoveredReplica = base.ReplicaID(decoder.ReadUvarint()), base.ReplicaID(decoder.ReadUvarint())
		shard.RecoveryTerm, shard.RecoverySource = decoder.ReadUvarint(), string(decoder.ReadBytes())
	}
	shard.Replicas, shard.Departing = readReplicas(decoder), readReplicas(decoder)
	if len(shard.Replicas) == 0 {
		decoder.Fail("replica list")
	}
	return shard
}

func readReplicas(decoder *deltaDecoder) []base.ReplicaID {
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

// encodeFlags gives flags[i] the bit 1<<i.
func encodeFlags(flags ...*bool) (bits uint64) {
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	return bits
}

// readFlags reads the result of encodeFlags, and refuses bits beyond flags.
func (d *deltaDecoder) readFlags(flags ...*bool) {
	bits := d.ReadUvarint()
	if bits>>len(flags) != 0 {
		d.FailWith(fmt.Errorf("the topology has the unknown flags %#x: %w", bits, base.ErrUnknownVersion))
	}
	for index, flag := range flags {
		*flag = bits&(1<<index) != 0
	}
}
