package kv

import (
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// While all shards are available, each keeps at most maxEvidenceSegmentCount full segments of evidence, beside
// what it had at its last start. At 42 transfers a second and shard, that lasts for about eight hours.
const (
	evidenceSegmentBytes    = 64 << 20
	maxEvidenceSegmentCount = 8
)

// evidenceLog is what a replica knows about its records of record.KindEvidence. It is not replicated.
type evidenceLog struct {
	// lastSequence is that of the newest record, or 0.
	lastSequence atomic.Uint64
	// segmentBytes is the size of the records after the last full segment.
	segmentBytes int
	// latestMillis is the highest time of any record written since OpenMachine.
	latestMillis int64
	// segmentEnds has the command that retires each full segment, oldest first. The Machine's mutex guards it.
	segmentEnds []Retirement
}

func (m *Machine) loadLastEvidenceSequence(reader storage.Reader) error {
	lower, upper := record.AppendEvidenceKey(nil, m.startSlot, m.header.EvidenceStartSequence), record.AppendKey(nil, m.startSlot, record.KindEvidence+1, nil)
	return reader.ScanReverse(lower, upper, func(key, _ []byte) bool {
		if len(key) == len(lower) {
			m.evidenceLog.lastSequence.Store(binary.BigEndian.Uint64(key[record.PrefixLength:]))
		}
		return false
	})
}

// beginEvidence returns the evidence record of the executing command, for the caller to extend.
func (m *Machine) beginEvidence() []byte {
	if len(m.evidence) == 0 {
		m.evidenceLog.latestMillis = max(m.evidenceLog.latestMillis, m.nowMillis)
		return record.AppendEvidenceHeader(m.evidence, m.nowMillis)
	}
	return m.evidence
}

func (m *Machine) storeEvidence() {
	if len(m.evidence) == 0 {
		return
	}
	log, sequence := &m.evidenceLog, m.allocateSequence()
	m.keyBuffer = record.AppendEvidenceKey(m.keyBuffer[:0], m.startSlot, sequence)
	m.writer.Set(m.keyBuffer, m.evidence)
	log.lastSequence.Store(sequence)
	log.segmentBytes += len(m.keyBuffer) + len(m.evidence)
	m.evidence = m.evidence[:0]
	if log.segmentBytes >= evidenceSegmentBytes {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		log.segmentBytes, log.segmentEnds = 0, append(log.segmentEnds, Retirement{
			ClosedByMillis: math.MinInt64, EvidenceStartSequence: sequence + 1, EvidenceStartMillis: log.latestMillis + 1,
		})
	}
}

// RetentionState is what decides the retirement of a shard's ids and evidence.
type RetentionState struct {
	// Header is that of a recent applied state.
	Header record.Header
	// LastEvidenceSequence is that of the newest record of evidence, or 0.
	LastEvidenceSequence uint64
	// Excess retires the evidence that is over the limit of its size. It is nil if there is none.
	Excess *Retirement
}

// GetRetentionState does no I/O.
func (r *Replica) GetRetentionState() RetentionState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := RetentionState{Header: r.publishedHeader, LastEvidenceSequence: r.evidenceLog.lastSequence.Load()}
	if excessCount := len(r.evidenceLog.segmentEnds) - maxEvidenceSegmentCount; excessCount > 0 {
		state.Excess = new(r.evidenceLog.segmentEnds[excessCount-1])
	}
	return state
}

func (m *Machine) publishHeader() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.publishedHeader, m.isHeaderChanged = m.header, false
	m.evidenceLog.segmentEnds = slices.DeleteFunc(m.evidenceLog.segmentEnds, func(end Retirement) bool {
		return end.EvidenceStartSequence <= m.header.EvidenceStartSequence
	})
}
