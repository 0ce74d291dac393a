package barrier

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// TagState is what a member knows of the hold of an attempt.
type TagState uint8

const (
	// TagHolding means that the member has pinned its shards, and has not heard of CUT.
	TagHolding TagState = iota + 1
	// TagCut means that the instant of the cut has passed.
	TagCut
	// TagAborted means that the attempt has failed, or will.
	TagAborted
)

// Tag is the barrier state that a member's Raft batches carry. It also spreads ACQUIRE, CUT and an abort from peer to peer.
type Tag struct {
	Attempt    AttemptID
	Generation base.Generation
	State      TagState
	Window     Window
	// FailedNode, with TagAborted, is the member that has aborted the attempt, or 0.
	FailedNode base.NodeID
}

// AppendTo appends the wire form of the tag to buffer.
func (t *Tag) AppendTo(buffer []byte) []byte {
	buffer = base.AppendUvarints(buffer, t.Attempt.Term, t.Attempt.Number, uint64(t.Attempt.Coordinator), encodeFlag(t.Attempt.IsRecoveryPoint),
		uint64(t.Attempt.Checksum), uint64(t.Generation), uint64(t.State), uint64(t.FailedNode))
	return t.Window.appendTo(buffer)
}

// DecodeTags parses any number of tags that Tag.AppendTo has written.
func DecodeTags(data []byte) (tags []Tag, err error) {
	decoder := base.NewDecoder(data)
	for decoder.Len() > 0 && decoder.Err() == nil {
		tag := Tag{Attempt: readAttempt(&decoder)}
		tag.Attempt.Checksum, tag.Generation = readChecksumMode(&decoder), base.Generation(decoder.ReadUvarint())
		tag.State, tag.FailedNode, tag.Window = TagState(decoder.ReadUint8()), readNode(&decoder), readWindow(&decoder)
		if tag.State < TagHolding || tag.State > TagAborted {
			decoder.FailUnknown("tag state", uint64(tag.State))
		}
		tags = append(tags, tag)
	}
	return tags, decoder.Err()
}

func (w *Window) appendTo(buffer []byte) []byte {
	return base.AppendUvarints(buffer, uint64(w.StartTime), uint64(w.Length), uint64(w.HoldTimeout), uint64(w.AcquireDuration))
}

func readWindow(decoder *base.Decoder) Window {
	return Window{StartTime: readDuration(decoder), Length: readDuration(decoder), HoldTimeout: readDuration(decoder), AcquireDuration: readDuration(decoder)}
}

// ReceiveTag handles the tag of a Raft batch. The caller must carry out the actions before Raft sees that batch.
func (n *Node) ReceiveTag(now time.Duration, tag Tag) []Action {
	if n.enterAttempt(now, tag.Attempt, tag.Generation) {
		n.observeHold(now, tag)
	}
	return n.takeActions()
}

func (n *Node) setTag(state TagState, failedNode base.NodeID) {
	if !n.attempt.IsLegacy {
		n.tag = &Tag{Attempt: n.attempt, Generation: n.generation, State: state, Window: n.window, FailedNode: failedNode}
		n.actions = append(n.actions, SetTag{Tag: n.tag})
	}
}

// clearTag needs a message which shows that the coordinator accepts no more pins of the tag's attempt.
func (n *Node) clearTag() {
	if n.tag != nil {
		n.tag, n.actions = nil, append(n.actions, SetTag{})
	}
}
