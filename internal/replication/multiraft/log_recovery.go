package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// A frame is a format version, a sequence and records. All integers in records are uvarints.
const (
	frameFormatVersion = 1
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
	// recordSequenceGaps has the gaps of sequenceHistory.
	recordSequenceGaps
)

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
}

// Recovery rebuilds a node's replicas from the frames of its log.
type Recovery struct {
	getApplied    func(base.GroupID) storage.Applied
	groups        map[base.GroupID]*storedReplica
	removed       map[base.GroupID]base.ReplicaID
	seenSequences map[base.NodeID]uint64
	sequences     sequenceHistory
	segments      []segmentSize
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
	decoder.ReadVersion("log frame", frameFormatVersion)
	y.sequences.durable = decoder.ReadUint64()
	y.segments = recordFrame(y.segments, position, len(payload))
	for decoder.Len() > 0 {
		switch kind := recordKind(decoder.ReadUint8()); kind {
		case recordEntries:
			y.readReplica(&decoder).replayEntries(&decoder, payload, position)
		case recordCheckpoint, recordReset:
			y.readReplica(&decoder).replayState(&decoder, kind == recordReset)
		case recordInstall:
			stored := y.readReplica(&decoder)
			stored.installIndex, stored.installTerm = decoder.ReadUvarint(), decoder.ReadUvarint()
		case recordRemoval:
			group, id := base.GroupID(decoder.ReadUvarint()), base.ReplicaID(decoder.ReadUvarint())
			// A replica whose id is not known yet may be a later one, whose checkpoint follows.
			if y.removed[group] = id; y.groups[group] != nil && y.groups[group].id != 0 && y.groups[group].id <= id {
				delete(y.groups, group)
			}
		case recordSeenSequence:
			node := base.NodeID(decoder.ReadUvarint())
			y.seenSequences[node] = decoder.ReadUvarint()
		case recordSequenceGaps:
			y.sequences.readGaps(&decoder)
		default:
			decoder.Fail("log record kind")
		}
	}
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
		stored.log.appliedIndex = stored.applied.Index
		y.groups[group] = stored
	}
	stored.hardState = raftpb.HardState{Term: decoder.ReadUvarint(), Vote: decoder.ReadUvarint(), Commit: decoder.ReadUvarint()}
	return stored
}

func (s *storedReplica) replayEntries(decoder *base.Decoder, payload []byte, position raftlog.Position) {
	firstIndex, count := decoder.ReadUvarint(), decoder.ReadCount()
	if count == 0 {
		return
	}
	if firstIndex == 0 || firstIndex+uint64(count) < firstIndex {
		decoder.Fail("first entry index")
		return
	}
	if firstIndex > s.log.getLastIndex()+1 || s.hasGap && firstIndex <= s.log.compactedIndex {
		s.log.reset(firstIndex-1, 0)
		s.hasGap = true
	}
	s.installIndex = 0
	for offset := range uint64(count) {
		start := len(payload) - decoder.Len()
		entry := readEntry(decoder, firstIndex+offset)
		if entry.Index > s.applied.Index {
			entry.Data = bytes.Clone(entry.Data)
		}
		s.log.append(entry, locateEntry(payload[start:len(payload)-decoder.Len()], position+raftlog.Position(start), entry.Term))
	}
}

func (s *storedReplica) replayState(decoder *base.Decoder, isReset bool) {
	s.id = base.ReplicaID(decoder.ReadUvarint())
	index, term := decoder.ReadUvarint(), decoder.ReadUvarint()
	s.initialVoters = readReplicaIDs(decoder)
	switch {
	case isReset || index >= s.log.getLastIndex():
		s.log.reset(index, term)
		s.hasGap, s.installIndex = false, 0
	case index >= s.log.compactedIndex:
		s.log.compact(index)
		s.log.compactedTerm, s.hasGap = term, false
	}
}

// reconcile checks that the log continues the applied state. It reports whether it had to finish
// a state installation that a crash interrupted.
func (s *storedReplica) reconcile(group base.GroupID) (wasInstalled bool, err error) {
	if wasInstalled = s.installIndex != 0 && s.installIndex == s.applied.Index; wasInstalled {
		s.log.reset(s.installIndex, s.installTerm)
		s.hasGap = false
	}
	appliedIndex := s.applied.Index
	if len(s.initialVoters) > 0 {
		appliedIndex = max(appliedIndex, bootstrapIndex)
	}
	term, termErr := s.log.Term(appliedIndex)
	if s.id == 0 || s.hasGap || termErr != nil || appliedIndex > bootstrapIndex && term != s.applied.Term || s.hardState.Commit > s.log.getLastIndex() {
		return false, fmt.Errorf("%s has applied index %d in term %d and commit index %d, but its log holds indexes %d to %d: %w",
			group, appliedIndex, s.applied.Term, s.hardState.Commit, s.log.compactedIndex+1, s.log.getLastIndex(), base.ErrCorrupt)
	}
	return wasInstalled, nil
}
