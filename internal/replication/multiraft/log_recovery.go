package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// A frame is a format version, a sequence and records. All integers in records are uvarints.
const (
	// Version 1 lacks recordContacts and recordApplyState.
	frameFormatVersion = 2
	frameHeaderBytes   = 9
)

type recordKind uint8

// The first four kinds start with the group and its hard state: term, vote and commit index.
const (
	// recordEntries continues with a first index and entries, which replace any from that index on.
	recordEntries recordKind = iota + 1
	// recordCheckpoint continues with the replica id, compacted index and term, and initial voters.
	recordCheckpoint
	// recordReset is a recordCheckpoint that also discards all entries.
	recordReset
	// recordInstall has the index and term of a received state that is about to replace the replica.
	recordInstall
	// recordRemoval has a group and its highest removed replica id.
	recordRemoval
	// recordSeenSequence has a node and the highest log sequence that it reported.
	recordSeenSequence
	// recordSequenceGaps has the gaps of rollback.History.
	recordSequenceGaps
	// recordContacts has the nodes of rollback.Contacts.
	recordContacts
	// recordApplyState starts like the first four, and continues with flags, the applied index and the
	// membership at that index. With them a replica can vote although the engine has lost its state.
	recordApplyState
	// recordCopiedEntries starts like the first four, and continues with flags, a first index and entries, which are
	// a part of an entryCopy. It is written from cluster version 3 on.
	recordCopiedEntries
	// recordTermEnds starts like the first four, and continues with replicaLog.compactedTermEnds. From
	// base.FeatureLoggedTermEnds on, it follows each recordCheckpoint and recordReset.
	recordTermEnds
)

const applyFlagDamaged = 1

func putFrameHeader(payload []byte, sequence uint64) {
	payload[0] = frameFormatVersion
	binary.LittleEndian.PutUint64(payload[1:], sequence)
}

// storedReplica is what the log and the engine hold of one replica.
type storedReplica struct {
	id            base.ReplicaID
	hardState     raftpb.HardState
	initialVoters []base.ReplicaID
	log           replicaLog
	applied       storage.Applied
	// hasGap is set while the entries do not connect to a logged compacted index. That is normal
	// between the start of the retained log and its first complete checkpoint.
	hasGap bool
	// installIndex and installTerm are set while the last record is a recordInstall.
	installIndex, installTerm uint64
	// changes holds the membership changes of the log, in order.
	changes []raftpb.Entry
	copy    entryCopy
	// loggedApplied is from the last recordApplyState. It has no term.
	loggedApplied       storage.Applied
	isDamaged, isHalted bool
}

// Recovery rebuilds a node's replicas from the frames of its log.
type Recovery struct {
	getApplied    func(base.GroupID) storage.Applied
	groups        map[base.GroupID]*storedReplica
	removed       map[base.GroupID]base.ReplicaID
	seenSequences map[base.NodeID]uint64
	sequences     rollback.History
	contacts      rollback.Contacts
	segments      []segmentSize
	hasTermEnds   bool
}

// NewRecovery returns an empty Recovery. getApplied returns a group's state in the engine.
func NewRecovery(getApplied func(base.GroupID) storage.Applied) *Recovery {
	return &Recovery{
		getApplied: getApplied, groups: map[base.GroupID]*storedReplica{},
		removed: map[base.GroupID]base.ReplicaID{}, seenSequences: map[base.NodeID]uint64{},
	}
}

// ListGroups returns the groups that have a replica, in ascending order.
func (y *Recovery) ListGroups() []base.GroupID { return slices.Sorted(maps.Keys(y.groups)) }

// GetTerm returns the logged term of group, or 0.
func (y *Recovery) GetTerm(group base.GroupID) uint64 {
	if stored := y.groups[group]; stored != nil {
		return stored.hardState.Term
	}
	return 0
}

// IsRemoved reports whether group had a replica and has none now, so that its state can be erased.
func (y *Recovery) IsRemoved(group base.GroupID) bool {
	return y.removed[group] != 0 && y.groups[group] == nil
}

// Replay reads the frame at position. Frames must be passed in log order.
func (y *Recovery) Replay(payload []byte, position raftlog.Position) error {
	decoder := base.NewDecoder(payload)
	decoder.ReadVersionInRange("log frame", 1, frameFormatVersion)
	y.sequences.Durable = decoder.ReadUint64()
	entryCount := 0
	for decoder.Len() > 0 {
		switch kind := recordKind(decoder.ReadUint8()); kind {
		case recordEntries:
			entryCount += y.readReplica(&decoder).replayEntries(&decoder, payload, position)
		case recordCopiedEntries:
			entryCount += y.readReplica(&decoder).replayCopyPart(&decoder, payload, position)
		case recordCheckpoint, recordReset:
			y.readReplica(&decoder).replayState(&decoder, kind == recordReset)
		case recordTermEnds:
			stored := y.readReplica(&decoder)
			stored.log.compactedTermEnds, y.hasTermEnds = readTermEnds(&decoder), true
		case recordInstall:
			stored := y.readReplica(&decoder)
			stored.installIndex, stored.installTerm = decoder.ReadUvarint(), decoder.ReadUvarint()
		case recordRemoval:
			group, id := base.GroupID(decoder.ReadUvarint()), base.ReplicaID(decoder.ReadUvarint())
			// A replica whose id is not known yet may be a later one, whose checkpoint follows.
			y.removed[group] = id
			if y.groups[group] != nil && y.groups[group].id != 0 && y.groups[group].id <= id {
				delete(y.groups, group)
			}
		case recordSeenSequence:
			node := base.NodeID(decoder.ReadUvarint())
			y.seenSequences[node] = decoder.ReadUvarint()
		case recordSequenceGaps:
			y.sequences.ReadGaps(&decoder)
		case recordContacts:
			y.contacts = rollback.Contacts{IsRecorded: true}
			for range decoder.ReadCount() {
				y.contacts.Nodes = append(y.contacts.Nodes, base.NodeID(decoder.ReadUvarint()))
			}
		case recordApplyState:
			stored := y.readReplica(&decoder)
			stored.isDamaged = decoder.ReadFlags("apply state flag", applyFlagDamaged) != 0
			stored.loggedApplied = storage.Applied{Index: decoder.ReadUvarint(), Configuration: bytes.Clone(decoder.ReadBytes())}
		default:
			decoder.FailUnknown("log record kind", uint64(kind))
		}
	}
	y.segments = recordFrame(y.segments, position, len(payload), entryCount)
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("log frame at %#x: %w", uint64(position), err)
	}
	return nil
}

// Finish must be called after the last frame.
func (y *Recovery) Finish() {
	maps.DeleteFunc(y.groups, func(group base.GroupID, stored *storedReplica) bool {
		return stored.id == 0 && y.removed[group] != 0
	})
}

func (y *Recovery) readReplica(decoder *base.Decoder) *storedReplica {
	group := base.GroupID(decoder.ReadUvarint())
	stored := y.groups[group]
	if stored == nil {
		stored = &storedReplica{applied: y.getApplied(group)}
		y.groups[group] = stored
	}
	stored.hardState = raftpb.HardState{Term: decoder.ReadUvarint(), Vote: decoder.ReadUvarint(), Commit: decoder.ReadUvarint()}
	return stored
}

// replayEntries returns the number of entries. It keeps the data only of those that are not known to
// be committed; the others are read again when they are applied.
func (s *storedReplica) replayEntries(decoder *base.Decoder, payload []byte, position raftlog.Position) int {
	firstIndex, count := decoder.ReadUvarint(), decoder.ReadCount()
	if count == 0 {
		return 0
	}
	if firstIndex == 0 || firstIndex+uint64(count) < firstIndex {
		decoder.Fail("first entry index")
		return 0
	}
	s.prepareAppend(firstIndex)
	for offset := range uint64(count) {
		start := len(payload) - decoder.Len()
		entry := readEntry(decoder, firstIndex+offset)
		if entry.Index > s.log.appliedIndex || entry.Type == raftpb.EntryConfChangeV2 {
			entry.Data = bytes.Clone(entry.Data)
		}
		if entry.Type == raftpb.EntryConfChangeV2 {
			s.changes = append(s.changes, entry)
		}
		s.log.append(entry, locateEntry(payload[start:len(payload)-decoder.Len()], position+raftlog.Position(start), entry.Term))
	}
	return count
}

// prepareAppend precedes the replay of entries that replace those from firstIndex on.
func (s *storedReplica) prepareAppend(firstIndex uint64) {
	if firstIndex > s.log.getLastIndex()+1 || s.hasGap && firstIndex <= s.log.compactedIndex {
		s.log.reset(firstIndex-1, 0)
		s.hasGap = true
	}
	s.installIndex, s.log.appliedIndex = 0, s.hardState.Commit
	s.log.evictApplied()
	s.changes = slices.DeleteFunc(s.changes, func(change raftpb.Entry) bool { return change.Index >= firstIndex })
}

func (s *storedReplica) replayState(decoder *base.Decoder, isReset bool) {
	s.id = base.ReplicaID(decoder.ReadUvarint())
	index, term := decoder.ReadUvarint(), decoder.ReadUvarint()
	s.initialVoters = readReplicaIDs(decoder)
	if isReset {
		s.copy = entryCopy{}
	}
	switch {
	case isReset || index >= s.log.getLastIndex():
		s.log.reset(index, term)
		s.hasGap, s.installIndex, s.log.appliedIndex, s.changes = false, 0, 0, nil
	case index >= s.log.compactedIndex:
		s.log.compact(index)
		s.log.compactedTerm, s.hasGap = term, false
	}
}

// reconcile checks that the log continues the applied state. It reports whether it had to finish
// a state installation that a crash interrupted.
func (s *storedReplica) reconcile(group base.GroupID) (wasInstalled bool, err error) {
	wasInstalled = s.installIndex != 0 && s.installIndex == s.applied.Index
	if wasInstalled {
		s.log.reset(s.installIndex, s.installTerm)
		s.hasGap = false
	}
	appliedIndex, isContinued := s.log.locateState(s.applied, s.initialVoters)
	if s.isDamaged && !isContinued && s.loggedApplied.Configuration != nil {
		_, termErr := s.log.Term(s.loggedApplied.Index)
		s.applied, s.isHalted, isContinued = s.loggedApplied, true, termErr == nil
	}
	if s.id == 0 || s.hasGap || !isContinued || s.hardState.Commit > s.log.getLastIndex() || s.hardState.Commit < s.log.appliedIndex {
		return false, fmt.Errorf("%s has applied index %d in term %d and commit index %d, but its log holds indexes %d to %d: %w",
			group, appliedIndex, s.applied.Term, s.hardState.Commit, s.log.compactedIndex+1, s.log.getLastIndex(), base.ErrCorrupt)
	}
	return wasInstalled, nil
}

// locateState returns the index of the state that applied describes, and whether the log continues that state.
func (l *replicaLog) locateState(applied storage.Applied, initialVoters []base.ReplicaID) (appliedIndex uint64, isContinued bool) {
	appliedIndex = applied.Index
	if len(initialVoters) > 0 {
		appliedIndex = max(appliedIndex, bootstrapIndex)
	}
	term, err := l.Term(appliedIndex)
	return appliedIndex, err == nil && (appliedIndex <= bootstrapIndex || term == applied.Term)
}
