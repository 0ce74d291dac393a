package multiraft

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

// A batch with flagTagged ends with the barrier tag of its sender, and one byte with the tag's length. The tag is opaque
// to this package. It is read when the batch is sent, so it is at least as new as every item. Tags need base.FeatureStandIns.

const maxBarrierTagBytes = 255

// SetBarrierTag makes every later batch carry tag, and the next Flush send one to each peer. An empty tag is not sent.
func (t *peerTable) SetBarrierTag(tag []byte) {
	if len(tag) > maxBarrierTagBytes {
		panic(fmt.Sprintf("the barrier tag has %d bytes, expected at most %d", len(tag), maxBarrierTagBytes))
	}
	t.barrierTag = tag
	for _, p := range t.orderedPeers {
		if len(tag) > 0 && p.isUp && p.isNeeded {
			t.openBatch(p)
		}
	}
}

// ListLogSequences returns the durable log sequence of this node, and the highest that each peer has reported.
// Every batch with items from a later process of a node reports a higher one than any batch of an earlier process.
func (t *peerTable) ListLogSequences() map[base.NodeID]uint64 {
	sequences := map[base.NodeID]uint64{t.core.Node: t.core.sequences.Durable}
	for _, p := range t.orderedPeers {
		sequences[p.id] = t.seenSequences[p.id]
	}
	return sequences
}

// appendBarrierTag takes a batch that has its header and all of its items.
func appendBarrierTag(batch, tag []byte) []byte {
	if len(tag) == 0 {
		return batch
	}
	batch[0] |= byte(flagTagged)
	return append(append(batch, tag...), byte(len(tag)))
}

// SplitBarrierTag returns the barrier tag of payload, which is empty if it has none, and the rest.
// The rest is nil if the tag is malformed.
func SplitBarrierTag(payload []byte) (tag, rest []byte) {
	if len(payload) == 0 || peerFlags(payload[0])&flagTagged == 0 {
		return nil, payload
	}
	start := len(payload) - 1 - int(payload[len(payload)-1])
	if start < batchHeaderBytes {
		return nil, nil
	}
	return payload[start : len(payload)-1], payload[:start]
}

// tagReceiver passes each new tag of a peer to a handler.
type tagReceiver struct {
	handler atomic.Pointer[func(tag []byte)]
	// handled maps each base.NodeID to the last tag for which handler has returned.
	handled sync.Map
}

func (r *tagReceiver) receiveTag(from base.NodeID, payload []byte) {
	tag, _ := SplitBarrierTag(payload)
	handler := r.handler.Load()
	if len(tag) == 0 || handler == nil {
		return
	}
	stored, _ := r.handled.Load(from)
	if handled, _ := stored.([]byte); !bytes.Equal(tag, handled) {
		tag = bytes.Clone(tag)
		(*handler)(tag)
		r.handled.Store(from, tag)
	}
}

// HandleBarrierTags sets the function that receives each new barrier tag of a peer. It returns before the Core sees
// any batch with that tag. Call it before Start.
func (h *Host) HandleBarrierTags(handler func(tag []byte)) { h.tags.handler.Store(&handler) }

// SetBarrierTag is that of the Core. It returns the result of Core.ListLogSequences at that moment.
func (h *Host) SetBarrierTag(tag []byte) (sequences map[base.NodeID]uint64) {
	h.run(func(core *Core) {
		core.SetBarrierTag(tag)
		sequences = core.ListLogSequences()
	})
	return sequences
}
