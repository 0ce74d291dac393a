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
	if t == nil {
		return false
	}
	document, index := t.Documents[PendingRedoKey], pendingRedoHeaderLength+int(group.Shard()/8)
	return index < len(document) && document[index]&(1<<(group.Shard()%8)) != 0 && binary.LittleEndian.Uint64(document) == uint64(group.Generation())
}

// GetPendingRedo returns the zero value if no shard of the current generation awaits a redo.
func (t *Topology) GetPendingRedo() (pending PendingRedo) {
	for shard := range t.Shards {
		if t.IsRedoPending(t.GetGroupID(shard)) {
			pending.Shards = append(pending.Shards, shard)
		}
	}
	if len(pending.Shards) > 0 {
		document := t.Documents[PendingRedoKey]
		pending.Generation, pending.Epoch, pending.StartMillis = t.Generation, binary.LittleEndian.Uint64(document[8:]), int64(binary.LittleEndian.Uint64(document[16:]))
	}
	return pending
}
