package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// Consecutive handovers share allocations of at least these lengths.
	chunkBytes, chunkElementCount = 16 << 10, 128
	// typicalMessageBytes is the free capacity below which encoded bytes move to a new allocation.
	typicalMessageBytes = 256
)

// handover is what one role passes to the other role of its node at a flush. Unlike packets, handovers
// arrive in order and exactly once.
type handover struct {
	packet []byte
	// actions and leaderHints come from the coordinator, and results from the participant.
	actions        []homeAction
	encodedActions []byte
	leaderHints    []groupLeaderHint
	results        []homeResult
}

// homeAction is an action of the coordinator, whose command is the next byteCount of encodedActions.
// With kind 0, it only expedites the queued actions of group.
type homeAction struct {
	group      base.GroupID
	key        kv.AttemptKey
	delay      time.Duration
	byteCount  int32
	kind       kv.ActionKind
	isStarting bool
}

type homeResult struct {
	kind   kv.ActionKind
	key    kv.AttemptKey
	result kv.Result
	err    error
}

type groupLeaderHint struct {
	group base.GroupID
	leaderHint
}

// addAction makes the participant's proposer queue action for at most delay, and return its result.
func (h *handover) addAction(group base.GroupID, action *kv.Action, isStarting bool, delay time.Duration) {
	h.encodedActions = growChunk(h.encodedActions, typicalMessageBytes, chunkBytes)
	command := kv.AppendAction(h.encodedActions[len(h.encodedActions):], action)
	h.encodedActions = append(h.encodedActions, command...)
	h.actions = append(growChunk(h.actions, 1, chunkElementCount), homeAction{group, action.Key, delay, int32(len(command)), action.Kind, isStarting})
}

func (h *handover) expediteActions(group base.GroupID) {
	h.actions = append(h.actions, homeAction{group: group})
}

func (h *handover) addResult(result homeResult) {
	h.results = append(growChunk(h.results, 1, chunkElementCount), result)
}

func (h *handover) isEmpty() bool {
	return len(h.packet)+len(h.actions)+len(h.leaderHints)+len(h.results) == 0
}

// takeContents empties h, and returns what it had.
func (h *handover) takeContents() handover {
	return handover{
		packet: takeChunk(&h.packet, chunkBytes), actions: takeChunk(&h.actions, chunkElementCount), encodedActions: takeChunk(&h.encodedActions, chunkBytes),
		leaderHints: takeChunk(&h.leaderHints, chunkElementCount), results: takeChunk(&h.results, chunkElementCount),
	}
}

// appendLocalMessage appends sent to a packet that stays on this node.
func appendLocalMessage(packet []byte, sent *message) []byte {
	packet = growChunk(packet, typicalMessageBytes, chunkBytes)
	if len(packet) == 0 {
		packet = append(packet, packetVersion)
	}
	return appendMessage(packet, sent)
}

// growChunk returns elements with at least freeCount of unused capacity.
func growChunk[Element byte | homeAction | homeResult](elements []Element, freeCount, chunkLength int) []Element {
	if cap(elements)-len(elements) >= freeCount {
		return elements
	}
	return slices.Grow(elements, max(len(elements), chunkLength))
}

// takeChunk transfers the ownership of elements. The next ones follow them in memory.
func takeChunk[Element byte | homeAction | homeResult | groupLeaderHint](elements *[]Element, chunkLength int) (taken []Element) {
	taken, *elements = *elements, nil
	if cap(taken) <= 4*chunkLength {
		*elements = taken[len(taken):]
	}
	return slices.Clip(taken)
}
