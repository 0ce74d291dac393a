// Package rollback detects a data directory that has lost writes which its node acknowledged,
// because its files or its volume were replaced by an earlier copy.
//
// A History numbers the frames of the Raft log, and peers remember the highest number that they
// saw. CheckOrigin tells whether files were copied. Package identity uses both before a node votes or answers.
package rollback

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// ErrOutdatedDisk means that a peer has seen log writes of this node that its disk lacks.
var ErrOutdatedDisk = errors.New("the data directory is older than the state that this node acknowledged")

// maxGapCount is the number of restarts for which an outdated disk stays detectable.
const maxGapCount = 64

const (
	// SkipUsedRange skips from minRandomSkip to twice as many sequences, which is one of about 69,000 first terms.
	minRandomSkip = 1 << 36
	// lostRunsSkip exceeds the random skips of maxGapCount runs.
	lostRunsSkip = 2 * maxGapCount * minRandomSkip
	// maxSkippedTerm keeps sequences from overflowing.
	maxSkippedTerm = 1 << 43
)

// History numbers the frames of a log. Each run of the process skips ahead to the wall clock in
// nanoseconds and records the skipped range. The frames that a rolled-back disk lost fall into that
// gap, so they are recognized even after the disk has written more. If an earlier clock was ahead, the run
// skips a random range instead. A wrong clock never makes an intact disk look outdated.
type History struct {
	// Durable is the sequence of the last synced frame.
	Durable uint64
	next    uint64
	gaps    []gap
	// abandoned is the highest argument of Abandon.
	abandoned uint64
	// isAheadOfClock is set if SkipUsedRange has moved the start of this run.
	isAheadOfClock bool
}

// gap is an exclusive range of sequences that this disk never wrote.
type gap struct{ after, before uint64 }

// getFirstTerm returns the start of the run after the gap in Unix milliseconds, which exceeds every
// Raft term of the runs before it.
func (g gap) getFirstTerm() uint64 { return g.before / uint64(time.Millisecond) }

// StartRun must precede the first TakeNext of a process.
func (h *History) StartRun(wallTime time.Time) {
	h.next = max(h.Durable+1, uint64(max(wallTime.UnixNano(), 0)))
	h.gaps = append(h.gaps[max(len(h.gaps)+1-maxGapCount, 0):], gap{h.Durable, h.next})
}

// SkipUsedRange must follow StartRun. lastTerm is the highest Raft term on the disk. If that or the log is ahead of the clock,
// a lost run from the same disk may have used the sequences and terms that follow them, so this run starts at a random distance.
func (h *History) SkipUsedRange(lastTerm uint64, random *rand.Rand) {
	if used := max(h.Durable+1, min(lastTerm+1, maxSkippedTerm)*uint64(time.Millisecond)); h.Durable != 0 && used >= h.next {
		h.isAheadOfClock = true
		h.moveRunStart(used + minRandomSkip + random.Uint64N(minRandomSkip))
	}
}

// SkipLostRuns makes the terms of this run exceed those of the runs that the disk is known to have lost, unless the clock
// ensures that. It must precede the first TakeNext.
func (h *History) SkipLostRuns() {
	if h.isAheadOfClock {
		h.moveRunStart(h.next + lostRunsSkip)
	}
}

func (h *History) moveRunStart(sequence uint64) {
	h.next, h.gaps = sequence, slices.Clone(h.gaps)
	h.gaps[len(h.gaps)-1].before = sequence
}

// GetRunStart returns the sequence of the first frame of this run.
func (h *History) GetRunStart() uint64 { return h.gaps[len(h.gaps)-1].before }

// Abandon makes Check accept the sequences up to last, which the disk has lost on purpose. It must precede the first TakeNext.
func (h *History) Abandon(last uint64) {
	if h.abandoned = max(h.abandoned, last); h.abandoned > h.Durable {
		h.next = max(h.next, h.abandoned+1)
		h.gaps = append(slices.Clone(h.gaps[:len(h.gaps)-1]), gap{h.abandoned, h.next})
	}
}

// TakeNext returns the sequence of a new frame.
func (h *History) TakeNext() uint64 {
	h.next++
	return h.next - 1
}

// AppendGaps encodes the gaps for ReadGaps.
func (h *History) AppendGaps(payload []byte) []byte {
	payload = binary.AppendUvarint(payload, uint64(len(h.gaps)))
	for _, gap := range h.gaps {
		payload = base.AppendUvarints(payload, gap.after, gap.before)
	}
	return payload
}

// ReadGaps replaces the gaps.
func (h *History) ReadGaps(decoder *base.Decoder) {
	h.gaps = nil
	for range decoder.ReadCount() {
		h.gaps = append(h.gaps, gap{decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
}

func (h *History) findGap(sequence uint64) int {
	return slices.IndexFunc(h.gaps, func(g gap) bool { return max(g.after, h.abandoned) < sequence && sequence < g.before })
}

// Check returns ErrOutdatedDisk unless this disk wrote the frame whose sequence a peer has seen.
func (h *History) Check(seen uint64) error {
	if seen > max(h.Durable, h.abandoned) || h.findGap(seen) >= 0 {
		return fmt.Errorf("log sequence %d is missing from this disk, which is at %d: %w", seen, h.Durable, ErrOutdatedDisk)
	}
	return nil
}

// GetFirstTerm returns the term to which a replica must move before an election among voters that
// have not checked this disk. It is 0 in the disk's first run.
func (h *History) GetFirstTerm() uint64 {
	if run := h.gaps[len(h.gaps)-1]; run.after != 0 {
		return run.getFirstTerm()
	}
	return 0
}

// FindFirstTermAfterLoss returns GetFirstTerm of the run that started without the frame seen, or 0
// if the disk has that frame. Only entries from that term on can have replaced lost ones.
func (h *History) FindFirstTermAfterLoss(seen uint64) uint64 {
	if index := h.findGap(seen); index >= 0 {
		return h.gaps[index].getFirstTerm()
	}
	return 0
}
