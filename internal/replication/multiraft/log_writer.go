package multiraft

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// logWrite is one frame of the shared log, and what must happen once it is durable.
type logWrite struct {
	payload []byte
	// isSignificant is unset while the frame has only records whose loss breaks no promise.
	isSignificant bool
	// isUrgent is set if an election or the system group waits for the frame.
	isUrgent bool
	sequence uint64
	appends  []pendingAppend
	// locations has one element per entry of appends. Positions are relative to the payload.
	locations []entryLocation
	waiters   []Completer
	afterSync []func()
	// removedBefore is the first segment to keep once the frame's checkpoint is durable, or 0.
	removedBefore uint32
}

// pendingAppend holds Raft's responses until everything that the replica wrote before is durable.
type pendingAppend struct {
	replica   *replica
	entries   []raftpb.Entry
	responses []raftpb.Message
}

// logWriter collects the records of all groups while the previous frame is being synced.
type logWriter struct {
	core          *Core
	next, current *logWrite
	isWriting     bool
	// finishedWriteCount numbers the frames: current is the one after it while isWriting.
	finishedWriteCount uint64
	// lastPosition is that of the last durable frame.
	lastPosition raftlog.Position
	// progressTime is when the log last finished a frame or had nothing to write.
	progressTime time.Duration
	// writeTime is when the current frame was taken.
	writeTime time.Duration
	sequences rollback.History
	contacts  rollback.Contacts
	// sequenceSecond is the second of the wall clock in which the sequence last advanced.
	sequenceSecond int64
	// unsavedSeen lists the peers whose seen sequence is newer than the logged one.
	unsavedSeen []base.NodeID
	// segments is ordered by number.
	segments []segmentSize
	// firstIntactSegment follows the last segment in which a read found damage.
	firstIntactSegment uint32
	// logsTermEnds is set once the log may have a recordTermEnds.
	logsTermEnds bool
}

func (c *Core) startLog(recovery *Recovery) {
	c.logWriter = logWriter{core: c, next: &logWrite{}, current: &logWrite{}, sequences: recovery.sequences, progressTime: c.now}
	c.segments, c.contacts, c.initialContacts = recovery.segments, recovery.contacts, recovery.contacts.Nodes
	c.logsTermEnds = recovery.hasTermEnds
	c.sequences.StartRun(c.Environment.GetWallTime())
	var lastTerm uint64
	for _, stored := range recovery.groups {
		lastTerm = max(lastTerm, stored.hardState.Term)
	}
	c.sequences.SkipUsedRange(lastTerm, c.Random)
}

// beginRecord starts a record in the next frame, and returns the payload for the caller to extend.
func (w *logWriter) beginRecord(kind recordKind) []byte {
	if len(w.next.payload) == 0 {
		w.next.payload = append(w.next.payload, make([]byte, frameHeaderBytes)...)
		if !w.isWriting {
			w.progressTime = w.core.now
		}
	}
	w.next.isSignificant = w.next.isSignificant || kind != recordSeenSequence
	return append(w.next.payload, byte(kind))
}

func (w *logWriter) beginReplicaRecord(kind recordKind, r *replica) []byte {
	r.lastWrite = w.finishedWriteCount + 1
	if w.isWriting {
		r.lastWrite++
	}
	return base.AppendUvarints(w.beginRecord(kind), uint64(r.group), r.hardState.Term, r.hardState.Vote, r.hardState.Commit)
}

// writeEntries logs entries and the hard state if mustSync is set, and delivers responses once all
// of the replica's records are durable. A change of the commit index alone is not logged.
func (w *logWriter) writeEntries(r *replica, entries []raftpb.Entry, mustSync bool, responses []raftpb.Message) {
	if mustSync {
		payload, firstIndex := w.beginReplicaRecord(recordEntries, r), uint64(0)
		if len(entries) > 0 {
			firstIndex, r.lastIndex, r.leadership.isQuiescent = entries[0].Index, entries[len(entries)-1].Index, false
		}
		w.next.isUrgent = w.next.isUrgent || r.group == base.SystemGroup || len(entries) == 0 || len(entries[0].Data) == 0
		payload = base.AppendUvarints(payload, firstIndex, uint64(len(entries)))
		w.next.payload, w.next.locations = appendLocatedEntries(payload, w.next.locations, entries)
		r.load.added += int64(len(w.next.payload) - len(payload) + len(entries)*requestLoad)
	}
	pending := pendingAppend{r, entries, responses}
	switch {
	case r.lastWrite <= w.finishedWriteCount:
		r.deliverResponses(responses)
	case w.isWriting && r.lastWrite == w.finishedWriteCount+1:
		w.current.appends = append(w.current.appends, pending)
	default:
		w.next.appends = append(w.next.appends, pending)
	}
}

// appendLocatedEntries appends entries to payload, and their locations, relative to payload, to locations.
func appendLocatedEntries(payload []byte, locations []entryLocation, entries []raftpb.Entry) ([]byte, []entryLocation) {
	for index := range entries {
		start := len(payload)
		payload = appendEntry(payload, &entries[index])
		locations = append(locations, locateEntry(payload[start:], raftlog.Position(start), entries[index].Term))
	}
	return payload, locations
}

func (w *logWriter) writeReplicaState(kind recordKind, r *replica) {
	payload := base.AppendUvarints(w.beginReplicaRecord(kind, r), uint64(r.id), r.log.compactedIndex, r.log.compactedTerm)
	w.next.payload = appendReplicaIDs(payload, r.initialVoters)
	w.writeApplyState(r)
	if w.logsTermEnds {
		w.writeTermEnds(r)
	}
}

func (w *logWriter) writeApplyState(r *replica) {
	flags := uint8(0)
	if r.isDamaged {
		flags = applyFlagDamaged
	}
	payload := binary.AppendUvarint(append(w.beginReplicaRecord(recordApplyState, r), flags), r.log.appliedIndex)
	w.next.payload = base.AppendBytes(payload, r.membership.encoded)
}

func (w *logWriter) writeContacts() {
	payload := binary.AppendUvarint(w.beginRecord(recordContacts), uint64(len(w.contacts.Nodes)))
	for _, node := range w.contacts.Nodes {
		payload = binary.AppendUvarint(payload, uint64(node))
	}
	w.next.payload = payload
}

// writeReset logs that the replica has no entries after its compacted index.
func (w *logWriter) writeReset(r *replica) { w.writeReplicaState(recordReset, r) }

func (w *logWriter) writeRemoval(group base.GroupID) {
	w.next.payload = base.AppendUvarints(w.beginRecord(recordRemoval), uint64(group), uint64(w.core.removed[group]))
}

func (w *logWriter) writeSeenSequence(node base.NodeID) {
	w.next.payload = base.AppendUvarints(w.beginRecord(recordSeenSequence), uint64(node), w.core.seenSequences[node])
}

func (w *logWriter) writeGaps() {
	w.next.payload = w.sequences.AppendGaps(w.beginRecord(recordSequenceGaps))
}

// writeCheckpoint logs everything but the entries, so that no earlier segment is needed for it.
func (w *logWriter) writeCheckpoint() {
	w.writeGaps()
	if w.contacts.IsRecorded {
		w.writeContacts()
	}
	for _, group := range slices.Sorted(maps.Keys(w.core.removed)) {
		w.writeRemoval(group)
	}
	for _, node := range slices.Sorted(maps.Keys(w.core.seenSequences)) {
		w.writeSeenSequence(node)
	}
	for _, r := range w.core.ordered {
		w.writeReplicaState(recordCheckpoint, r)
	}
}

func (w *logWriter) recordSeenSequence(node base.NodeID, sequence uint64) {
	if sequence <= w.core.seenSequences[node] {
		return
	}
	w.core.seenSequences[node] = sequence
	if !slices.Contains(w.unsavedSeen, node) {
		w.unsavedSeen = append(w.unsavedSeen, node)
	}
}

func (w *logWriter) saveSeenSequences() {
	for _, node := range w.unsavedSeen {
		w.writeSeenSequence(node)
	}
	w.unsavedSeen = w.unsavedSeen[:0]
}

// IsFrameFull reports whether the next frame takes no more entries from leaders. This node's own
// proposals fill at most three quarters of it.
func (w *logWriter) IsFrameFull() bool { return int64(len(w.next.payload)) >= 2*w.core.QueueBytes }

// HasLogWrite reports whether TakeLogWrite would return a frame.
func (w *logWriter) HasLogWrite() bool { return !w.isWriting && len(w.next.payload) > 0 }

// GetLogSequence returns the sequence of the last durable frame.
func (w *logWriter) GetLogSequence() uint64 { return w.sequences.Durable }

// TakeLogWrite returns the next frame, or nil. The caller appends it to the log, syncs it and calls
// FinishLogWrite. The frame is valid until then.
func (w *logWriter) TakeLogWrite() []byte {
	if !w.HasLogWrite() {
		return nil
	}
	w.saveSeenSequences()
	w.current, w.next, w.isWriting = w.next, w.current, true
	w.current.sequence, w.writeTime = w.sequences.Durable, w.core.now
	if w.current.isSignificant {
		w.current.sequence, w.sequenceSecond = w.sequences.TakeNext(), w.getWallSecond()
	}
	putFrameHeader(w.current.payload, w.current.sequence)
	return w.current.payload
}

// FinishLogWrite reports that the frame from TakeLogWrite is durable at position.
func (w *logWriter) FinishLogWrite(position raftlog.Position) {
	w.core.now = w.core.Environment.GetElapsed()
	write := w.current
	w.core.relief.syncs.addSample(w.core.now - w.writeTime)
	w.isWriting, w.progressTime, w.sequences.Durable = false, w.core.now, write.sequence
	w.finishedWriteCount++
	w.lastPosition = position
	w.segments = recordFrame(w.segments, position, len(write.payload), len(write.locations))
	locations := write.locations
	for _, pending := range write.appends {
		for index, entry := range pending.entries {
			locations[index].position += position
			pending.replica.log.append(entry, locations[index])
		}
		locations = locations[len(pending.entries):]
		if !pending.replica.isRemoved {
			pending.replica.deliverResponses(pending.responses)
		}
	}
	w.core.completed = append(w.core.completed, write.waiters...)
	for _, run := range write.afterSync {
		run()
	}
	if write.removedBefore != 0 {
		w.core.Environment.RemoveLogBefore(write.removedBefore)
	}
	clear(write.appends)
	*write = logWrite{payload: write.payload[:0], appends: write.appends[:0], locations: write.locations[:0]}
	if int64(cap(write.payload)) > w.core.QueueBytes {
		write.payload = nil
	}
	if !w.core.isAvailable {
		w.core.scheduleWait(0)
	}
}

func (w *logWriter) isLogStalled() bool {
	return (w.isWriting || len(w.next.payload) > 0) && w.core.isExpired(w.progressTime, stallTimeout)
}

func (w *logWriter) getWallSecond() int64 {
	return (w.core.now.Milliseconds() + w.core.localClock.offset) / 1000
}

// tickLog advances the sequence every second even on an idle node, so that peers can date a copy of
// its disk. All nodes do so at the turn of the second, which lets each save what it saw in one frame.
func (w *logWriter) tickLog(contacts []base.NodeID) {
	if w.getWallSecond() != w.sequenceSecond && !w.next.isSignificant || !w.contacts.IsRecorded || !slices.Equal(contacts, w.contacts.Nodes) {
		w.contacts = rollback.Contacts{Nodes: contacts, IsRecorded: true}
		w.writeContacts()
	}
	if w.core.isExpired(w.progressTime, tickInterval) {
		w.saveSeenSequences()
	}
}
