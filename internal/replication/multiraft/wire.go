package multiraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// A batch is a fixed-size header followed by items. Its version is that of the peer handshake.
// Replica ids travel as serial numbers, because the connection identifies both nodes.

const batchHeaderBytes = 25

type batchHeader struct {
	flags peerFlags
	// sequence is the sender's durable log sequence, and seenSequence the highest that the sender
	// has seen from the receiver.
	sequence, seenSequence uint64
	// wallMillis is the sender's clock.
	wallMillis int64
}

func (h batchHeader) put(batch []byte) {
	batch[0] = byte(h.flags)
	binary.LittleEndian.PutUint64(batch[1:], h.sequence)
	binary.LittleEndian.PutUint64(batch[9:], h.seenSequence)
	binary.LittleEndian.PutUint64(batch[17:], uint64(h.wallMillis))
}

func readBatchHeader(decoder *base.Decoder) batchHeader {
	return batchHeader{
		flags:    peerFlags(decoder.ReadUint8()),
		sequence: decoder.ReadUint64(), seenSequence: decoder.ReadUint64(), wallMillis: int64(decoder.ReadUint64()),
	}
}

type itemKind uint8

const (
	itemRaft itemKind = iota + 1
	// itemTermQuery and itemTermReply are the quorum check.
	itemTermQuery
	itemTermReply
	// itemLeaderQuery asks whether the receiver leads in a term. itemResignation says that it does not.
	itemLeaderQuery
	itemResignation
	// itemCatchUpQuery names an index. The follower repeats it in an itemCatchUpReply once it has that
	// entry and applies promptly. A reply with index 0 withdraws earlier ones. From a leader, it is a removal notice.
	itemCatchUpQuery
	itemCatchUpReply
	// itemStateNeeded tells a follower to fetch a state of at least the given index.
	itemStateNeeded
	// itemCommitNotice has the index and the term of a committed entry.
	itemCommitNotice
	// itemDelayReport has a delayReport in place of the other fields of a signal. It needs base.FeatureRelief.
	itemDelayReport
	itemKindEnd
)

// signal is an item that is not a Raft message, and the common prefix of one that is.
type signal struct {
	kind                 itemKind
	group                base.GroupID
	fromSerial, toSerial uint32
	// round numbers a quorum check. In the other items it is an index.
	term, round uint64
}

// peerMessageTypes are the Raft messages that travel in batches.
var peerMessageTypes = []raftpb.MessageType{
	raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote,
	raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
}

func appendSignal(batch []byte, item signal) []byte {
	return base.AppendUvarints(batch, uint64(item.kind), uint64(item.group), uint64(item.fromSerial), uint64(item.toSerial), item.term, item.round)
}

func appendRaftItem(batch []byte, group base.GroupID, message *raftpb.Message) []byte {
	batch = appendSignal(batch, signal{
		kind: itemRaft, group: group, term: message.Term,
		fromSerial: base.ReplicaID(message.From).Serial(), toSerial: base.ReplicaID(message.To).Serial(),
	})
	rejection := uint64(0)
	if message.Reject {
		rejection = message.RejectHint + 1
	}
	batch = base.AppendUvarints(batch, uint64(message.Type), message.LogTerm, message.Index, message.Commit, rejection)
	batch = base.AppendBytes(batch, message.Context)
	batch = binary.AppendUvarint(batch, uint64(len(message.Entries)))
	for index := range message.Entries {
		batch = appendEntry(batch, &message.Entries[index])
	}
	return batch
}

// readItem decodes the next item. For itemRaft it fills message, whose entries alias the batch.
// Of an itemDelayReport it reads only the kind.
func readItem(decoder *base.Decoder, from, to base.NodeID, message *raftpb.Message) signal {
	kind := itemKind(decoder.ReadUint8())
	if kind == itemDelayReport {
		return signal{kind: kind}
	}
	item := signal{
		kind: kind, group: base.GroupID(decoder.ReadUvarint()),
		fromSerial: uint32(decoder.ReadUvarint()), toSerial: uint32(decoder.ReadUvarint()),
		term: decoder.ReadUvarint(), round: decoder.ReadUvarint(),
	}
	if item.kind < itemRaft || item.kind >= itemKindEnd {
		decoder.FailUnknown("item kind", uint64(item.kind))
	}
	if item.kind != itemRaft {
		return item
	}
	*message = raftpb.Message{
		From: uint64(base.NewReplicaID(item.fromSerial, from)), To: uint64(base.NewReplicaID(item.toSerial, to)), Term: item.term,
		Type: raftpb.MessageType(decoder.ReadUint8()), LogTerm: decoder.ReadUvarint(), Index: decoder.ReadUvarint(), Commit: decoder.ReadUvarint(),
	}
	if item.term == 0 || !slices.Contains(peerMessageTypes, message.Type) {
		decoder.Fail("Raft message type or term")
	}
	if rejection := decoder.ReadUvarint(); rejection > 0 {
		message.Reject, message.RejectHint = true, rejection-1
	}
	if context := decoder.ReadBytes(); len(context) > 0 {
		message.Context = context
	}
	if count := decoder.ReadCount(); count > 0 {
		message.Entries = make([]raftpb.Entry, count)
		for index := range message.Entries {
			message.Entries[index] = readEntry(decoder, message.Index+1+uint64(index))
		}
	}
	return item
}

// appendEntry encodes entry for a batch or the log. Its index is implied by its position.
func appendEntry(buffer []byte, entry *raftpb.Entry) []byte {
	return base.AppendBytes(base.AppendUvarints(buffer, uint64(entry.Type), entry.Term), entry.Data)
}

func readEntry(decoder *base.Decoder, index uint64) raftpb.Entry {
	entry := raftpb.Entry{Index: index, Type: raftpb.EntryType(decoder.ReadUint8()), Term: decoder.ReadUvarint(), Data: decoder.ReadBytes()}
	if entry.Type != raftpb.EntryNormal && entry.Type != raftpb.EntryConfChangeV2 {
		decoder.FailUnknown("entry type", uint64(entry.Type))
	}
	return entry
}
