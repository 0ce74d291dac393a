package multiraft

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// entryCopy is an unfinished copy of committed entries to new segments, for entries that exceed one frame.
// A recordEntries cannot copy a part of them, because it discards all later entries. So each part is a
// recordCopiedEntries, and the originals stay in effect until the last part is durable.
type entryCopy struct {
	firstIndex uint64
	locations  []entryLocation
	// changes has the membership changes among the entries. Only a replay sets it.
	changes []raftpb.Entry
}

const copyFlagLastPart = 1

func (c *entryCopy) getNextIndex() uint64 { return c.firstIndex + uint64(len(c.locations)) }

// writeCopyPart logs entries, which continue f.copy. If isLastPart, the frame must also rewrite the uncommitted entries.
func (f *fetcher) writeCopyPart(entries []raftpb.Entry, isLastPart bool) {
	w, flags := &f.core.logWriter, uint8(0)
	if isLastPart {
		flags = copyFlagLastPart
	}
	payload := base.AppendUvarints(append(w.beginReplicaRecord(recordCopiedEntries, f.replica), flags), entries[0].Index, uint64(len(entries)))
	var locations []entryLocation
	w.next.payload, locations = appendLocatedEntries(payload, nil, entries)
	f.isWritingCopy = true
	w.next.afterSync = append(w.next.afterSync, func() {
		f.isWritingCopy = false
		for _, location := range locations {
			location.position += w.lastPosition
			f.copy.locations = append(f.copy.locations, location)
		}
		if isLastPart {
			f.finishCopy()
		}
	})
}

// finishCopy makes the log refer to the copied entries, except those that it has compacted meanwhile.
func (f *fetcher) finishCopy() {
	locations := slices.Clone(f.log.locations) // Replay tasks may refer to the old array.
	f.copiedBytes = 0
	for offset, location := range f.copy.locations {
		if index := f.copy.firstIndex + uint64(offset); index > f.log.compactedIndex {
			locations[index-f.log.compactedIndex-1] = location
			f.copiedBytes += int64(location.length)
		}
	}
	f.log.locations, f.copy = locations, entryCopy{}
}

// replayCopyPart reads a recordCopiedEntries, and returns the number of its entries.
func (s *storedReplica) replayCopyPart(decoder *base.Decoder, payload []byte, position raftlog.Position) int {
	isLastPart := decoder.ReadFlags("entry copy flag", copyFlagLastPart) != 0
	firstIndex, count := decoder.ReadUvarint(), decoder.ReadCount()
	if count == 0 || firstIndex == 0 || firstIndex > s.hardState.Commit || uint64(count-1) > s.hardState.Commit-firstIndex {
		decoder.Fail("range of copied entries")
		return 0
	}
	if firstIndex != s.copy.getNextIndex() {
		s.copy = entryCopy{firstIndex: firstIndex}
	}
	for offset := range uint64(count) {
		start := len(payload) - decoder.Len()
		entry := readEntry(decoder, firstIndex+offset)
		if entry.Type == raftpb.EntryConfChangeV2 {
			entry.Data = bytes.Clone(entry.Data)
			s.copy.changes = append(s.copy.changes, entry)
		}
		s.copy.locations = append(s.copy.locations, locateEntry(payload[start:len(payload)-decoder.Len()], position+raftlog.Position(start), entry.Term))
	}
	if isLastPart {
		s.prepareAppend(s.copy.firstIndex)
		for offset, location := range s.copy.locations {
			s.log.append(raftpb.Entry{Index: s.copy.firstIndex + uint64(offset)}, location) // The log keeps no data of committed entries.
		}
		s.changes, s.copy = append(s.changes, s.copy.changes...), entryCopy{}
	}
	return count
}
