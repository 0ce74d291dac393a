package kv

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// While all shards are available, each keeps about maxEvidenceBytes of evidence at most, beside what it had
// at its last start. It is retired in segments, once it exceeds a limit by 1/evidenceSlackDivisor.
const (
	maxEvidenceBytes     = 512 << 20
	evidenceSegmentBytes = 1 << 20
	evidenceSlackDivisor = 8
	// MinEvidenceBytes is the limit on a full disk.
	MinEvidenceBytes = evidenceSegmentBytes
)

// evidenceSegment is a run of records. Its Retirement covers all earlier ones too.
type evidenceSegment struct {
	Retirement
	byteCount int64
}

// evidenceLog is what a replica knows about its records of record.KindEvidence. It is not replicated.
type evidenceLog struct {
	// lastSequence is that of the newest record, or 0.
	lastSequence atomic.Uint64
	// segmentBytes is the size of the records after the last full segment.
	segmentBytes int
	// latestMillis is the highest time of any record written since OpenMachine.
	latestMillis int64
	// segments has the full ones, oldest first. The Machine's mutex guards it. totalBytes is their size.
	segments   []evidenceSegment
	totalBytes atomic.Int64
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
		end := Retirement{ClosedByMillis: math.MinInt64, EvidenceStartSequence: sequence + 1, EvidenceStartMillis: log.latestMillis + 1}
		log.totalBytes.Add(int64(log.segmentBytes))
		log.segmentBytes, log.segments = 0, append(log.segments, evidenceSegment{end, int64(log.segmentBytes)})
	}
}

// GetEvidenceBytes returns about the size of the evidence that was written since OpenMachine, and is not retired.
func (r *Replica) GetEvidenceBytes() int64 { return r.evidenceLog.totalBytes.Load() }

// FindExcessEvidence returns the command that brings GetEvidenceBytes down to limitBytes, or nil if none is due.
func (r *Replica) FindExcessEvidence(limitBytes int64) *Retirement {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	byteCount, count := r.GetEvidenceBytes(), 0
	if limitBytes = min(limitBytes, maxEvidenceBytes); byteCount < limitBytes+limitBytes/evidenceSlackDivisor {
		return nil
	}
	for ; byteCount-r.evidenceLog.segments[count].byteCount >= limitBytes; count++ {
		byteCount -= r.evidenceLog.segments[count].byteCount
	}
	if count == 0 {
		return nil
	}
	return new(r.evidenceLog.segments[count-1].Retirement)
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
	excess := r.FindExcessEvidence(maxEvidenceBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return RetentionState{Header: r.publishedHeader, LastEvidenceSequence: r.evidenceLog.lastSequence.Load(), Excess: excess}
}

func (m *Machine) publishHeader() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.publishedHeader, m.isHeaderChanged = m.header, false
	for log := &m.evidenceLog; len(log.segments) > 0 && log.segments[0].EvidenceStartSequence <= m.header.EvidenceStartSequence; log.segments = log.segments[1:] {
		log.totalBytes.Add(-log.segments[0].byteCount)
	}
}
