package multiraft

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxSequenceGapCount is the number of restarts for which an outdated disk stays detectable.
const maxSequenceGapCount = 64

// sequenceHistory numbers the frames of the log, so that others can tell whether this disk still
// has everything that it once acknowledged. Each run of the process skips ahead to the wall clock
// in nanoseconds and records the skipped range. The frames that a rolled-back disk lost fall into
// that gap, so they are recognized even after the disk has written more. A wrong clock can only
// hide a loss; it never makes an intact disk look outdated.
type sequenceHistory struct {
	durable, next uint64
	gaps          []sequenceGap
}

// sequenceGap is an exclusive range of sequences that this disk never wrote.
type sequenceGap struct{ after, before uint64 }

func (h *sequenceHistory) startRun(wallTime time.Time) {
	h.next = max(h.durable+1, uint64(max(wallTime.UnixNano(), 0)))
	h.gaps = append(h.gaps[max(len(h.gaps)+1-maxSequenceGapCount, 0):], sequenceGap{h.durable, h.next})
}

func (h *sequenceHistory) takeNext() uint64 {
	h.next++
	return h.next - 1
}

func (h *sequenceHistory) appendGaps(payload []byte) []byte {
	payload = binary.AppendUvarint(payload, uint64(len(h.gaps)))
	for _, gap := range h.gaps {
		payload = base.AppendUvarints(payload, gap.after, gap.before)
	}
	return payload
}

func (h *sequenceHistory) readGaps(decoder *base.Decoder) {
	h.gaps = nil
	for range decoder.ReadCount() {
		h.gaps = append(h.gaps, sequenceGap{decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
}

// GetLogSequence returns the sequence of the last durable frame.
func (c *Core) GetLogSequence() uint64 { return c.sequences.durable }

// CheckLogSequence returns ErrOutdatedDisk unless this disk wrote the frame with sequence seen,
// which GetLogSequence once returned on this node.
func (c *Core) CheckLogSequence(seen uint64) error {
	isLost := seen > c.sequences.durable
	for _, gap := range c.sequences.gaps {
		isLost = isLost || gap.after < seen && seen < gap.before
	}
	if isLost {
		return fmt.Errorf("log sequence %d is missing from this disk, which is at %d: %w", seen, c.sequences.durable, ErrOutdatedDisk)
	}
	return nil
}

// GetSeenSequence returns the highest log sequence that node has reported to this one.
func (h *Host) GetSeenSequence(node base.NodeID) uint64 {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.seenSequences[node]
}
