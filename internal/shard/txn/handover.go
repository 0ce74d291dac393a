package txn

import (
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// maxRetainedActionBytes and maxRetainedMessageCount bound the buffers of a handover that are reused.
const maxRetainedActionBytes, maxRetainedMessageCount = 256 << 10, 4 << 10

// handover is what one role passes to the other role of its node at a flush. Unlike packets, handovers
// arrive in order and exactly once.
type handover struct {
	// messages are not encoded, so the bytes that they refer to must not change. payloadBytes counts most of those.
	messages     []message
	payloadBytes int
	// actions and leaderHints come from the coordinator, and results from the participant.
	actions        []homeAction
	encodedActions []byte
	leaderHints    []groupLeaderHint
	results        []homeResult
}

var handoverPool = sync.Pool{New: func() any { return new(handover) }}

// homeAction is an action of the coordinator, whose command is the next byteCount of encodedActions.
// With kind 0, it only expedites the queued actions of group.
type homeAction struct {
	group                      base.GroupID
	key                        kv.AttemptKey
	delay                      time.Duration
	byteCount                  int32
	kind                       kv.ActionKind
	isStarting, needsDiskSpace bool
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
	command := kv.AppendAction(h.encodedActions[len(h.encodedActions):], action)
	h.encodedActions = append(h.encodedActions, command...)
	h.actions = append(h.actions, homeAction{group, action.Key, delay, int32(len(command)), action.Kind, isStarting, false})
}

// addFirstAction is addAction for the ActionExecute or ActionStage of job.
func (h *handover) addFirstAction(job *Transaction, action *kv.Action) {
	h.addAction(job.group, action, true, 0)
	h.actions[len(h.actions)-1].needsDiskSpace = job.needsDiskSpace
}

func (h *handover) expediteActions(group base.GroupID) {
	h.actions = append(h.actions, homeAction{group: group})
}

func (h *handover) addMessage(sent *message) {
	h.messages = append(h.messages, *sent)
	h.payloadBytes += len(sent.operations) + len(sent.writeSet) + len(sent.result.Payload)
}

func (h *handover) addResult(result homeResult) {
	h.results = append(h.results, result)
}

func (h *handover) isEmpty() bool {
	return len(h.messages)+len(h.actions)+len(h.leaderHints)+len(h.results) == 0
}

// takeContents empties h, and returns what it had. The receiver may recycle the result.
func (h *handover) takeContents() *handover {
	taken, _ := handoverPool.Get().(*handover)
	*taken, *h = *h, *taken
	return taken
}

// recycle reuses the buffers of h.
func (h *handover) recycle() {
	clear(h.results)
	clear(h.messages)
	*h = handover{
		messages: resetBuffer(h.messages, maxRetainedMessageCount), encodedActions: resetBuffer(h.encodedActions, maxRetainedActionBytes),
		actions: h.actions[:0], results: h.results[:0],
	}
	handoverPool.Put(h)
}
