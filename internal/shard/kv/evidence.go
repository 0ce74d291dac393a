package kv

import (
	"encoding/binary"
	"math"
	"sync"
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

// evidenceLog writes the records of record.KindEvidence, at most one for each list of actions or other
// command, and retires them. Its own fields are not replicated.
type evidenceLog struct {
	exec    *execution
	records *shardRecords
	// lastSequence is that of the newest record, or 0.
	lastSequence atomic.Uint64
	// segmentBytes is the size of the records after the last full segment.
	segmentBytes int
	// latestMillis is the highest time of any record written since OpenMachine.
	latestMillis int64
	// mutex guards segments, which has the full ones, oldest first. totalBytes is their size.
	mutex      sync.Mutex
	segments   []evidenceSegment
	totalBytes atomic.Int64
}

func (l *evidenceLog) load(reader storage.Reader) error {
	lower, upper := record.AppendEvidenceKey(nil, l.records.startSlot, l.records.header.EvidenceStartSequence), record.AppendKey(nil, l.records.startSlot, record.KindEvidence+1, nil)
	return reader.ScanReverse(lower, upper, func(key, _ []byte) bool {
		if len(key) == len(lower) {
			l.lastSequence.Store(binary.BigEndian.Uint64(key[record.PrefixLength:]))
		}
		return false
	})
}

// begin returns the record of the executing command. The first call starts it, with the time of the request.
func (l *evidenceLog) begin() []byte {
	if len(l.exec.evidence) == 0 {
		l.latestMillis = max(l.latestMillis, l.exec.nowMillis)
		l.exec.evidence = record.AppendEvidenceHeader(l.exec.evidence, l.exec.nowMillis)
	}
	return l.exec.evidence
}

// addParticipant records that this shard has applied the grant with sequence.
func (l *evidenceLog) addParticipant(id []byte, attempt record.Attempt, sequence uint64) {
	l.exec.evidence = record.AppendParticipantEvidence(l.begin(), id, attempt, sequence)
}

// addHome records that this shard has stored id as committed.
func (l *evidenceLog) addHome(id []byte, attempt record.Attempt, participants []record.Participant) {
	l.exec.evidence = record.AppendHomeEvidence(l.begin(), id, attempt, participants)
}

// addWriteSet records the WriteSet of action, if it has one.
func (l *evidenceLog) addWriteSet(action *Action) {
	if len(action.WriteSet) > 0 {
		l.exec.evidence = record.AppendWriteSetEvidence(l.begin(), action.ID, action.Key.GetAttempt(l.records.group), action.Key.Coordinator, action.WriteSet)
		l.exec.entryOutputBytes += len(action.WriteSet)
	}
}

// addRedoFinding records that a redo has revoked the attempt of action, or skipped its writes.
func (l *evidenceLog) addRedoFinding(kind record.EvidenceKind, action *Action) {
	l.exec.evidence = record.AppendRedoEvidence(l.begin(), kind, action.ID, action.Key.GetAttempt(l.records.group))
}

// addUncertainExpiry records that a redo cannot tell whether key had expired for the attempt of action.
func (l *evidenceLog) addUncertainExpiry(action *Action, key []byte) {
	l.exec.evidence = record.AppendExpiryEvidence(l.begin(), action.ID, action.Key.GetAttempt(l.records.group), key)
}

// store writes the record that begin has started, if there is one.
func (l *evidenceLog) store() {
	if len(l.exec.evidence) == 0 {
		return
	}
	sequence := l.records.allocateSequence()
	l.exec.keyBuffer = record.AppendEvidenceKey(l.exec.keyBuffer[:0], l.records.startSlot, sequence)
	l.exec.writer.Set(l.exec.keyBuffer, l.exec.evidence)
	l.lastSequence.Store(sequence)
	l.segmentBytes += len(l.exec.keyBuffer) + len(l.exec.evidence)
	l.exec.evidence = l.exec.evidence[:0]
	if l.segmentBytes >= evidenceSegmentBytes {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		end := Retirement{ClosedByMillis: math.MinInt64, EvidenceStartSequence: sequence + 1, EvidenceStartMillis: l.latestMillis + 1}
		l.totalBytes.Add(int64(l.segmentBytes))
		l.segmentBytes, l.segments = 0, append(l.segments, evidenceSegment{end, int64(l.segmentBytes)})
	}
}

// retire discards the records before retirement.EvidenceStartSequence. The caller stores the header.
func (l *evidenceLog) retire(retirement Retirement) {
	header, startSlot := &l.records.header, l.records.startSlot
	if sequence := min(retirement.EvidenceStartSequence, l.exec.index<<record.SequenceShift); sequence > header.EvidenceStartSequence {
		header.EvidenceStartSequence, header.EvidenceStartMillis = sequence, retirement.EvidenceStartMillis
		l.exec.writer.DiscardRange(record.AppendEvidenceKey(nil, startSlot, 0), record.AppendEvidenceKey(nil, startSlot, sequence))
	}
}

func (l *evidenceLog) dropRetiredSegments() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.segments) > 0 && l.segments[0].EvidenceStartSequence <= l.records.header.EvidenceStartSequence {
		l.totalBytes.Add(-l.segments[0].byteCount)
		l.segments = l.segments[1:]
	}
}

// GetEvidenceBytes returns about the size of the evidence that was written since OpenMachine, and is not retired.
func (r *Replica) GetEvidenceBytes() int64 { return r.evidence.totalBytes.Load() }

// FindExcessEvidence returns the command that brings GetEvidenceBytes down to limitBytes, or nil if none is due.
func (r *Replica) FindExcessEvidence(limitBytes int64) *Retirement {
	r.evidence.mutex.Lock()
	defer r.evidence.mutex.Unlock()
	byteCount, count := r.GetEvidenceBytes(), 0
	if limitBytes = min(limitBytes, maxEvidenceBytes); byteCount < limitBytes+limitBytes/evidenceSlackDivisor {
		return nil
	}
	for ; byteCount-r.evidence.segments[count].byteCount >= limitBytes; count++ {
		byteCount -= r.evidence.segments[count].byteCount
	}
	if count == 0 {
		return nil
	}
	return new(r.evidence.segments[count-1].Retirement)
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
	return RetentionState{Header: r.records.getPublishedHeader(), LastEvidenceSequence: r.evidence.lastSequence.Load(), Excess: excess}
}
