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

// A leader applies only what its own disk has synced. After slowWriteLimit consecutive writes of
// slowWriteDuration or more, it leaves its shards to nodes with faster disks for slowDiskPenalty.
const (
	slowWriteDuration = 300 * time.Millisecond
	slowWriteLimit    = 3
	slowDiskPenalty   = 10 * time.Second
)

// logWrite is one frame of the shared log, and what must happen once it is durable.
type logWrite struct {
	payload []byte
	// isSignificant is unset while the frame has only records whose loss breaks no promise.
	isSignificant bool
	sequence      uint64
	appends       []pendingAppend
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
	next, current *logWrite
	isWriting     bool
	// finishedWriteCount numbers the frames: current is the one after it while isWriting.
	finishedWriteCount uint64
	// progressTime is when the log last finished a frame or had nothing to write.
	progressTime   time.Duration
	slowWriteCount int
	slowDiskUntil  time.Duration
	sequences      rollback.History
	contacts       rollback.Contacts
	// sequenceSecond is the second of the wall clock in which the sequence last advanced.
	sequenceSecond int64
	// unsavedSeen lists the peers whose seen sequence is newer than the logged one.
	unsavedSeen []base.NodeID
	// segments is ordered by number.
	segments []segmentSize
	// firstIntactSegment follows the last segment in which a read found damage.
	firstIntactSegment uint32
}

func (c *Core) startLog(recovery *Recovery) {
	c.logWriter = logWriter{next: &logWrite{}, current: &logWrite{}, sequences: recovery.sequences, progressTime: c.now}
	c.segments, c.contacts, c.initialContacts = recovery.segments, recovery.contacts, recovery.contacts.Nodes
	c.sequences.StartRun(c.Environment.GetWallTime())
}

// beginRecord starts a record in the next frame, and returns the payload for the caller to extend.
func (c *Core) beginRecord(kind recordKind) []byte {
	if len(c.next.payload) == 0 {
		c.next.payload = append(c.next.payload, make([]byte, frameHeaderBytes)...)
		if !c.isWriting {
			c.progressTime = c.now
		}
	}
	c.next.isSignificant = c.next.isSignificant || kind != recordSeenSequence
	return append(c.next.payload, byte(kind))
}

func (c *Core) beginReplicaRecord(kind recordKind, r *replica) []byte {
	r.lastWrite = c.finishedWriteCount + 1
	if c.isWriting {
		r.lastWrite++
	}
	return base.AppendUvarints(c.beginRecord(kind), uint64(r.group), r.hardState.Term, r.hardState.Vote, r.hardState.Commit)
}

// writeEntries logs entries and the hard state if mustSync is set, and delivers responses once all
// of the replica's records are durable. A change of the commit index alone is not logged.
func (c *Core) writeEntries(r *replica, entries []raftpb.Entry, mustSync bool, responses []raftpb.Message) {
	if mustSync {
		payload, firstIndex := c.beginReplicaRecord(recordEntries, r), uint64(0)
		if len(entries) > 0 {
			firstIndex, r.lastIndex, r.isQuiescent = entries[0].Index, entries[len(entries)-1].Index, false
		}
		payload = base.AppendUvarints(payload, firstIndex, uint64(len(entries)))
		for index := range entries {
			start := len(payload)
			payload = appendEntry(payload, &entries[index])
			c.next.locations = append(c.next.locations, locateEntry(payload[start:], raftlog.Position(start), entries[index].Term))
		}
		c.next.payload = payload
	}
	pending := pendingAppend{r, entries, responses}
	switch {
	case r.lastWrite <= c.finishedWriteCount:
		c.deliverResponses(r, responses)
	case c.isWriting && r.lastWrite == c.finishedWriteCount+1:
		c.current.appends = append(c.current.appends, pending)
	default:
		c.next.appends = append(c.next.appends, pending)
	}
}

func (c *Core) writeReplicaState(kind recordKind, r *replica) {
	payload := base.AppendUvarints(c.beginReplicaRecord(kind, r), uint64(r.id), r.log.compactedIndex, r.log.compactedTerm)
	c.next.payload = appendReplicaIDs(payload, r.initialVoters)
	c.writeApplyState(r)
}

func (c *Core) writeApplyState(r *replica) {
	flags := uint8(0)
	if r.isDamaged {
		flags = applyFlagDamaged
	}
	payload := binary.AppendUvarint(append(c.beginReplicaRecord(recordApplyState, r), flags), r.log.appliedIndex)
	c.next.payload = base.AppendBytes(payload, r.membership.encoded)
}

func (c *Core) writeContacts() {
	payload := binary.AppendUvarint(c.beginRecord(recordContacts), uint64(len(c.contacts.Nodes)))
	for _, node := range c.contacts.Nodes {
		payload = binary.AppendUvarint(payload, uint64(node))
	}
	c.next.payload = payload
}

// writeReset logs that the replica has no entries after its compacted index.
func (c *Core) writeReset(r *replica) { c.writeReplicaState(recordReset, r) }

func (c *Core) writeRemoval(group base.GroupID) {
	c.next.payload = base.AppendUvarints(c.beginRecord(recordRemoval), uint64(group), uint64(c.removed[group]))
}

func (c *Core) writeSeenSequence(node base.NodeID) {
	c.next.payload = base.AppendUvarints(c.beginRecord(recordSeenSequence), uint64(node), c.seenSequences[node])
}

// writeCheckpoint logs everything but the entries, so that no earlier segment is needed for it.
func (c *Core) writeCheckpoint() {
	c.next.payload = c.sequences.AppendGaps(c.beginRecord(recordSequenceGaps))
	if c.contacts.IsRecorded {
		c.writeContacts()
	}
	for _, group := range slices.Sorted(maps.Keys(c.removed)) {
		c.writeRemoval(group)
	}
	for _, node := range slices.Sorted(maps.Keys(c.seenSequences)) {
		c.writeSeenSequence(node)
	}
	for _, r := range c.ordered {
		c.writeReplicaState(recordCheckpoint, r)
	}
}

func (c *Core) recordSeenSequence(node base.NodeID, sequence uint64) {
	if sequence <= c.seenSequences[node] {
		return
	}
	c.seenSequences[node] = sequence
	if !slices.Contains(c.unsavedSeen, node) {
		c.unsavedSeen = append(c.unsavedSeen, node)
	}
}

func (c *Core) saveSeenSequences() {
	for _, node := range c.unsavedSeen {
		c.writeSeenSequence(node)
	}
	c.unsavedSeen = c.unsavedSeen[:0]
}

// IsFrameFull reports whether the next frame takes no more entries from leaders. This node's own
// proposals fill at most three quarters of it.
func (c *Core) IsFrameFull() bool { return int64(len(c.next.payload)) >= 2*c.QueueBytes }

// HasLogWrite reports whether TakeLogWrite would return a frame.
func (c *Core) HasLogWrite() bool { return !c.isWriting && len(c.next.payload) > 0 }

// GetLogSequence returns the sequence of the last durable frame.
func (c *Core) GetLogSequence() uint64 { return c.sequences.Durable }

// TakeLogWrite returns the next frame, or nil. The caller appends it to the log, syncs it and calls
// FinishLogWrite. The frame is valid until then.
func (c *Core) TakeLogWrite() []byte {
	if !c.HasLogWrite() {
		return nil
	}
	c.saveSeenSequences()
	c.current, c.next, c.isWriting = c.next, c.current, true
	c.current.sequence = c.sequences.Durable
	if c.current.isSignificant {
		c.current.sequence, c.sequenceSecond = c.sequences.TakeNext(), c.getWallSecond()
	}
	putFrameHeader(c.current.payload, c.current.sequence)
	return c.current.payload
}

// FinishLogWrite reports that the frame from TakeLogWrite is durable at position.
func (c *Core) FinishLogWrite(position raftlog.Position) {
	c.now = c.Environment.GetElapsed()
	write := c.current
	if !c.isExpired(c.progressTime, slowWriteDuration) {
		c.slowWriteCount = 0
	} else if c.slowWriteCount++; c.slowWriteCount >= slowWriteLimit {
		c.slowDiskUntil = c.now + slowDiskPenalty
	}
	c.isWriting, c.progressTime, c.sequences.Durable = false, c.now, write.sequence
	c.finishedWriteCount++
	c.segments = recordFrame(c.segments, position, len(write.payload), len(write.locations))
	locations := write.locations
	for _, pending := range write.appends {
		for index, entry := range pending.entries {
			locations[index].position += position
			pending.replica.log.append(entry, locations[index])
		}
		locations = locations[len(pending.entries):]
		if !pending.replica.isRemoved {
			c.deliverResponses(pending.replica, pending.responses)
		}
	}
	c.completed = append(c.completed, write.waiters...)
	for _, run := range write.afterSync {
		run()
	}
	if write.removedBefore != 0 {
		c.Environment.RemoveLogBefore(write.removedBefore)
	}
	clear(write.appends)
	*write = logWrite{payload: write.payload[:0], appends: write.appends[:0], locations: write.locations[:0]}
	if int64(cap(write.payload)) > c.QueueBytes {
		write.payload = nil
	}
	if !c.isAvailable {
		c.scheduleWait(0)
	}
}

func (c *Core) isLogStalled() bool {
	return (c.isWriting || len(c.next.payload) > 0) && c.isExpired(c.progressTime, stallTimeout)
}

func (c *Core) getWallSecond() int64 { return (c.now.Milliseconds() + c.localClock.offset) / 1000 }

// tickLog advances the sequence every second even on an idle node, so that peers can date a copy of
// its disk. All nodes do so at the turn of the second, which lets each save what it saw in one frame.
func (c *Core) tickLog(contacts []base.NodeID) {
	if c.getWallSecond() != c.sequenceSecond && !c.next.isSignificant || !c.contacts.IsRecorded || !slices.Equal(contacts, c.contacts.Nodes) {
		c.contacts = rollback.Contacts{Nodes: contacts, IsRecorded: true}
		c.writeContacts()
	}
	if c.isExpired(c.progressTime, tickInterval) {
		c.saveSeenSequences()
	}
}
