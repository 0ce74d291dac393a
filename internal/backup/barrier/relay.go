package barrier

import "time"

// A relay collects responses for at most these durations. It waits longer while most of its children have yet to answer,
// because the coordinator then needs the later responses too.
const (
	earlyBatchDelay = 4 * time.Millisecond
	lateBatchDelay  = time.Millisecond
)

// relay forwards requests to the nodes that they name, and their responses to the coordinator in batches.
// It keeps no state of the attempt, so it works whether or not its own node takes part.
type relay struct {
	// childCount is that of the last request, and responseCount counts the responses since.
	childCount, responseCount int
	batch                     []Message
	batchStartTime            time.Duration
}

func (r *relay) forwardRequest(request *Message) (actions []Action) {
	for index := 1; index < len(request.Assignments); index++ {
		relayed := *request
		relayed.Assignments = request.Assignments[index : index+1]
		actions = append(actions, Send{To: relayed.Assignments[0].Node, Message: relayed})
	}
	if len(actions) > 0 {
		r.childCount, r.responseCount = len(actions), 0
	}
	return actions
}

func (r *relay) addResponse(now time.Duration, response Message) (actions []Action) {
	if len(r.batch) > 0 && r.batch[0].Attempt != response.Attempt {
		actions = r.takeBatch()
	}
	if len(r.batch) == 0 {
		r.batchStartTime = now
	}
	r.batch = append(r.batch, response)
	r.responseCount++
	if r.responseCount == r.childCount || response.Kind == KindRefusal || now >= r.getDeadline() {
		actions = append(actions, r.takeBatch()...)
	}
	return actions
}

func (r *relay) getDeadline() time.Duration {
	switch {
	case len(r.batch) == 0:
		return Never
	case 4*r.responseCount < 3*r.childCount:
		return r.batchStartTime + earlyBatchDelay
	default:
		return r.batchStartTime + lateBatchDelay
	}
}

func (r *relay) takeBatch() []Action {
	batch := Message{Kind: KindBatch, Attempt: r.batch[0].Attempt, Responses: r.batch}
	r.batch = nil
	return []Action{Send{To: batch.Attempt.Coordinator, Message: batch}}
}
