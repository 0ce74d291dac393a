package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// watermarkTable has the lowest sequence of each coordinator that can still get a vote, and writes their records.
type watermarkTable struct {
	hashTable[watermark]
	// changed lists the coordinators whose watermark isChanged.
	changed []base.NodeID
}

type watermark struct {
	sequence uint64
	// isChanged means that the executing command has yet to store it.
	isChanged bool
}

// computeNodeHash has no collisions.
func computeNodeHash(node base.NodeID) uint64 { return uint64(node) | hashMarker }

// find returns nil if coordinator has no watermark.
func (t *watermarkTable) find(coordinator base.NodeID) *watermark {
	hash := computeNodeHash(coordinator)
	for position := hash; t.count > 0 && t.getSlot(position).hash != 0; position++ {
		if slot := t.getSlot(position); slot.hash == hash {
			return &slot.element
		}
	}
	return nil
}

func (t *watermarkTable) getSequence(coordinator base.NodeID) uint64 {
	if found := t.find(coordinator); found != nil {
		return found.sequence
	}
	return 0
}

func (t *watermarkTable) getOrAdd(coordinator base.NodeID) *watermark {
	if found := t.find(coordinator); found != nil {
		return found
	}
	return t.insert(computeNodeHash(coordinator))
}

// raiseAbove needs the mutex of the Machine.
func (t *watermarkTable) raiseAbove(key AttemptKey) {
	raised := t.getOrAdd(key.Coordinator)
	if key.Sequence < raised.sequence {
		return
	}
	if !raised.isChanged {
		t.changed = append(t.changed, key.Coordinator)
	}
	raised.sequence, raised.isChanged = max(raised.sequence, key.Sequence+1), true
}

func (t *watermarkTable) storeChanges(records *shardRecords) {
	for _, coordinator := range t.changed {
		changed, exec := t.find(coordinator), records.exec
		changed.isChanged = false
		exec.valueBuffer = binary.AppendUvarint(append(exec.valueBuffer[:0], commandVersion), changed.sequence)
		exec.writer.Set(records.formatNumberedKey(record.KindWatermark, uint32(coordinator)), exec.valueBuffer)
	}
	t.changed = t.changed[:0]
}

func (t *watermarkTable) load(coordinator base.NodeID, data []byte) error {
	decoder := newVersionedDecoder(data)
	t.getOrAdd(coordinator).sequence = decoder.ReadUvarint()
	return decoder.Err()
}
