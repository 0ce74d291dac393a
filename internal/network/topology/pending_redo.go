package topology

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// PendingRedoKey names the document of Topology.Documents that holds an encoded PendingRedo.
const PendingRedoKey = "shared/pending-redo"

// The document has three 8-byte numbers, and then one bit for each shard id.
const pendingRedoHeaderLength = 24

// PendingRedo lists the re-formed shards that may still lack parts of committed transactions. They serve
// no client and answer no message of the commit protocol, as if they were still lost.
type PendingRedo struct {
	Generation base.Generation
	// Epoch differs for each recovery.
	Epoch uint64
	// StartMillis is a Unix time before which the shards have every acknowledged write.
	StartMillis int64
	Shards      []base.ShardID
}

// Encode returns the document.
func (p PendingRedo) Encode() (document []byte) {
	for _, number := range [...]uint64{uint64(p.Generation), p.Epoch, uint64(p.StartMillis)} {
		document = binary.LittleEndian.AppendUint64(document, number)
	}
	for _, shard := range p.Shards {
		index := pendingRedoHeaderLength + int(shard/8)
		document = append(document, make([]byte, max(index+1-len(document), 0))...)
		document[index] |= 1 << (shard % 8)
	}
	return document
}

// IsRedoPending reports whether GetPendingRedo lists group. t may be nil.
func (t *Topology) IsRedoPending(group base.GroupID) bool {
	return t.hasShardInDocument(PendingRedoKey, group)
}

// GetPendingRedo returns the zero value if no shard of the current generation awaits a redo.
func (t *Topology) GetPendingRedo() (pending PendingRedo) {
	if pending.Shards = t.listShardsInDocument(PendingRedoKey); len(pending.Shards) > 0 {
		document := t.Documents[PendingRedoKey]
		pending.Generation, pending.Epoch, pending.StartMillis = t.Generation, binary.LittleEndian.Uint64(document[8:]), int64(binary.LittleEndian.Uint64(document[16:]))
	}
	return pending
}

// EncodeShards returns a document in the format of PendingRedo that lists shards of the current generation.
func (t *Topology) EncodeShards(shards []base.ShardID) []byte {
	return PendingRedo{Generation: t.Generation, Shards: shards}.Encode()
}

// findShardBits returns the bits of the document key, or false if that is not of generation. t may be nil.
func (t *Topology) findShardBits(key string, generation base.Generation) (bits []byte, isFound bool) {
	if t == nil {
		return nil, false
	}
	document := t.Documents[key]
	if len(document) < pendingRedoHeaderLength || binary.LittleEndian.Uint64(document) != uint64(generation) {
		return nil, false
	}
	return document[pendingRedoHeaderLength:], true
}

func (t *Topology) hasShardInDocument(key string, group base.GroupID) bool {
	bits, _ := t.findShardBits(key, group.Generation())
	index := int(group.Shard() / 8)
	return index < len(bits) && bits[index]&(1<<(group.Shard()%8)) != 0
}

func (t *Topology) listShardsInDocument(key string) (shards []base.ShardID) {
	if t.Documents[key] == nil {
		return nil
	}
	for shard := range t.Shards {
		if t.hasShardInDocument(key, t.GetGroupID(shard)) {
			shards = append(shards, shard)
		}
	}
	return shards
}
