package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// participant votes for the shards that this node leads, and stores the outcomes. Whatever it holds
// outside their logs can be lost: a new leader asks the homes again.
type participant struct {
	*network
	proposer  *proposer
	forwarder forwarder
	evidence  evidenceCache
}

var actionsByMessage = [...]kv.ActionKind{messagePrepare: kv.ActionPrepare, messageWrite: kv.ActionWrite, messageRefuse: kv.ActionRefuse}

// selectVoteKind returns the kind of the reply to a request whose field middle is middle.
func selectVoteKind(middle grant) messageKind {
	if middle.group != 0 {
		return messageLastVote
	}
	return messageVote
}

func (p *participant) handleVoteRequest(from base.NodeID, received *message) {
	reply := message{kind: selectVoteKind(received.middle), group: received.group, key: received.key, middle: received.middle}
	isBroadcast := received.flags&flagBroadcast != 0
	if p.GetLeader(received.group) != p.node {
		if !isBroadcast {
			reply.refusal = refusalNotLeader
			p.send(from, &reply)
		}
		return
	}
	// A repeated request needs no entry if its vote exists.
	if isBroadcast || received.kind == messageRefuse {
		var hasVoted bool
		if replica := p.GetReplica(received.group); replica != nil {
			reply.result, hasVoted = replica.FindVote(received.key)
			if !hasVoted && received.flags&flagReformedHome != 0 {
				var err error
				reply.result, hasVoted, err = p.findReleasedGrant(replica, received.key)
				if err != nil {
					return // The request is repeated.
				}
			}
		}
		if hasVoted {
			p.send(from, &reply)
			return
		}
	}
	proposed := request{from: from, awaitsForward: received.flags&flagAwaitsForward != 0, middle: received.middle}
	action := kv.Action{Kind: actionsByMessage[received.kind], Key: received.key, ID: received.id, Predecessors: received.predecessors, Operations: received.operations, WriteSet: received.writeSet}
	if len(action.WriteSet) > 0 && p.omitsWrites(received.group) {
		action.WriteSet = kv.OmitWrites(action.WriteSet, 0)
	}
	p.proposer.addAction(received.group, &action, proposed, received.kind != messageRefuse, 0)
}

// handleResult reports the result of an action. The middle shard of a linear attempt reports its grant
// together with the vote of the last shard instead.
func (p *participant) handleResult(group base.GroupID, proposed *request, result kv.Result, err error) {
	switch {
	case proposed.kind < kv.ActionPrepare:
		p.handover.addResult(homeResult{proposed.kind, proposed.key, result, err})
	case proposed.awaitsForward && result.Status == kv.StatusPrepared:
		p.forwarder.addGrant(proposed.key, grant{group, result.Number})
	default:
		reply := message{kind: selectVoteKind(proposed.middle), group: group, key: proposed.key, refusal: classifyError(err), result: result, middle: proposed.middle}
		p.send(proposed.from, &reply)
	}
}

// relayVote stores the outcome that the vote of the last shard implies, and passes both votes on.
// StatusCommitted for the middle shard is its acknowledgement.
func (p *participant) relayVote(last *message) {
	own := message{kind: messageVote, group: last.middle.group, key: last.key, result: kv.Result{Status: kv.StatusPrepared, Number: last.middle.sequence}}
	if last.refusal == refusalNone && last.result.Status == kv.StatusCommitted && p.storeOutcome(own.group, own.key, nil, true) {
		own.result.Status = kv.StatusCommitted
	}
	last.kind, last.flags, last.middle = messageVote, flagRelayed, grant{}
	p.send(own.key.Coordinator, &own)
	p.send(own.key.Coordinator, last)
}

// storeOutcome makes an outcome visible and queues it for the log. It reports whether reads of the
// shard now show it. id is needed only for an abort.
func (p *participant) storeOutcome(group base.GroupID, key kv.AttemptKey, id []byte, isCommitted bool) bool {
	replica, _ := p.getServingReplica(group)
	if replica == nil {
		return false
	}
	stored, delay := replica.StoreOutcome(key, isCommitted), outcomeLogDelay
	if stored.HasWaiters || !isCommitted {
		delay = 0
	}
	switch {
	case isCommitted && stored.HasIntent:
		p.proposer.addAction(group, &kv.Action{Kind: kv.ActionCommit, Key: key}, request{}, false, delay)
	case !isCommitted && (stored.HasIntent || !stored.HasVoted):
		p.proposer.addAction(group, &kv.Action{Kind: kv.ActionAbort, Key: key, ID: id}, request{}, false, delay)
	}
	return stored.HasVoted
}

func (p *participant) handleOutcome(from base.NodeID, received *message) {
	isLeader := func() bool { return p.GetLeader(received.group) == p.node }
	reply := message{kind: messageAcknowledge, group: received.group, key: received.key}
	switch {
	case received.kind == messageRelease:
		if isLeader() {
			p.releaseVote(received.group, received.key, releaseLogDelay)
		}
	case received.kind == messageAbort:
		p.storeOutcome(received.group, received.key, received.id, false)
	case p.storeOutcome(received.group, received.key, received.id, true):
		p.send(from, &reply)
	case isLeader() && received.key.Coordinator != 0:
		// A new leader has not applied the grant yet, or `shard recover` has lost it. The log finds the
		// vote in the first case and stores one in the second, so the next request is acknowledged.
		p.proposer.addAction(received.group, &kv.Action{Kind: kv.ActionRefuse, Key: received.key, ID: received.id}, request{from: from}, false, 0)
		reply.refusal = refusalRetry
		p.send(from, &reply)
	case received.flags&flagBroadcast == 0:
		reply.refusal = refusalNotLeader
		p.send(from, &reply)
	}
}

func (p *participant) releaseVote(group base.GroupID, key kv.AttemptKey, delay time.Duration) {
	p.proposer.addAction(group, &kv.Action{Kind: kv.ActionRelease, Key: key}, request{}, false, delay)
}

// handleQuery reports a vote, or after a quorum check that there is none. It logs nothing, so no
// barrier delays it.
func (p *participant) handleQuery(from base.NodeID, received *message) {
	reply := message{kind: messageQueryResult, group: received.group, key: received.key, id: received.id, inquiry: received.inquiry}
	replica, term := p.getServingReplica(received.group)
	if replica == nil {
		if received.flags&flagFollowers != 0 {
			p.answerQueryAsFollower(from, &reply)
		}
		return
	}
	holdCount := p.GetHoldCount()
	trySendVote := func() (hasVoted bool) {
		if reply.result, hasVoted = replica.FindVote(reply.key); hasVoted {
			p.send(from, &reply)
		}
		return hasVoted
	}
	if trySendVote() {
		return
	}
	p.ConfirmLeadership(received.group, term, func(err error) {
		if err == nil && (holdCount == p.GetHoldCount() || !trySendVote()) {
			reply.flags = flagUnchanged
			p.send(from, &reply)
		}
	})
}

func (p *participant) handleEvents(group base.GroupID, events kv.Events) {
	isLeader, flags := p.GetLeader(group) == p.node, flagRelayed
	if isLeader {
		flags = 0
	}
	for _, resumed := range events.Resumed {
		if resumed.Key.Coordinator != 0 && !p.isRedoPending(group) {
			p.send(resumed.Key.Coordinator, &message{kind: messageVote, flags: flags, group: group, key: resumed.Key, result: resumed.Result})
		}
	}
	if events.HasNewWaiter || events.HasEndedHold {
		p.proposer.expedite(group)
	}
	if events.NeedsResume && isLeader {
		p.Propose(group, kv.EncodeResumeCommand(), true, ignoreResult)
	}
}

func ignoreResult(kv.Result, error) {}
