package txn

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// findAttempt returns the job of the attempt key, and starts one if the attempt is staged without
// one. Otherwise it returns the record of id, and the attempt will never be staged: its ActionStage
// applies only in its own term, and its job lasts until the result. isKnown is false if this node
// cannot tell.
func (c *coordinator) findAttempt(home base.GroupID, id []byte, key kv.AttemptKey) (job *Transaction, recorded record.Transaction, isKnown bool) {
	replica, term := c.getServingReplica(home)
	if replica == nil || term < key.Term || c.isRedoPending(home) {
		return nil, recorded, false
	}
	if running := c.jobs.findJob(key); running != nil {
		if running.term == term || c.tryResumeAttempt(running, replica, term) {
			return running, recorded, true
		}
		if c.followSuccessor(running); running.stage == stageRejected {
			c.answer(running, kv.Reply{}, multiraft.ErrNotLeader)
		}
		c.answer(running, kv.Reply{}, multiraft.ErrUnknown)
		c.dropAttempt(running)
	}
	recorded, err := replica.ReadTransaction(id)
	if err != nil || !recorded.IsStaged(key.GetAttempt(home)) {
		return nil, recorded, err == nil
	}
	recoveredCounter.Inc()
	job = &Transaction{
		group: home, id: bytes.Clone(id), idHash: maphash.Bytes(idSeed, id), digest: recorded.Digest,
		phase: phaseVoting, isAnswered: true, isRecovered: true, attempt: attempt{key: key, term: term, attemptTime: c.now, stage: stageApplied},
	}
	for _, participant := range recorded.Participants {
		job.parts = append(job.parts, part{group: findGroup(home, participant.Slot, c.GetShardCount()), partAttempt: partAttempt{state: partRequested}})
	}
	c.jobs.addJob(job)
	c.jobsByID[job.idHash], c.jobList = job, append(c.jobList, job)
	c.withdraw(job, nil)
	return job, recorded, true
}

// handleInquiry tells a participant the outcome of an attempt, if it has one. A probe also learns
// that it has none.
func (c *coordinator) handleInquiry(received *message) {
	holdCount := c.GetHoldCount()
	job := c.answerInquiry(received.group, received)
	if job == nil || received.inquiry.probeNumber == 0 {
		return
	}
	if !job.isRecovered && (!job.mayCommit() || job.hasAllGrants()) {
		c.reportUndecided(job, received, holdCount)
		return
	}
	// Without a direct write, only a cut can show the commit before its first coordinator does.
	isOnlyDecider := !job.isRecovered && job.term == job.key.Term && !job.schedule.hasDirectWrite()
	if isOnlyDecider && received.flags&flagOutsideCuts != 0 {
		c.reportUndecided(job, received, holdCount)
		return
	}
	for index := range job.parts {
		if missing := &job.parts[index]; missing.state != partGranted && (missing.isDirect || !job.schedule.hasDirectWrite()) {
			c.queryVote(job, missing, received)
		}
	}
}

// queryVote asks whether the shard of missing has voted, on behalf of the inquiry received.
func (c *coordinator) queryVote(job *Transaction, missing *part, received *message) {
	query := message{kind: messageQuery, group: missing.group, key: job.key, id: job.id, inquiry: received.inquiry}
	isLeaderLate := received.flags&flagBroadcast != 0 || c.now-missing.firstSendTime >= TickInterval
	if !isLeaderLate {
		c.sendToLeader(&query)
		return
	}
	if c.getClusterVersion().Supports(base.FeatureFollowerQueries) {
		query.flags = flagFollowers
	}
	for _, node := range c.ListReplicaNodes(missing.group) {
		if _, isSuspect := c.suspects[node]; isSuspect {
			c.sendRateLimited(node, &query)
		} else {
			c.send(node, &query)
		}
	}
}

// answerInquiry returns the job of the attempt if that is undecided, and otherwise sends what it knows.
func (c *coordinator) answerInquiry(home base.GroupID, received *message) (undecided *Transaction) {
	job, recorded, isKnown := c.findAttempt(home, received.id, received.key)
	if !isKnown || (job != nil && job.phase == phaseExecuting) {
		return nil
	}
	isStaged := job != nil && job.stage == stageApplied
	if job != nil && job.stage == stageProposed && job.hasAllGrants() {
		// The record can be applied before its result arrives.
		replica, _ := c.getServingReplica(home)
		if replica == nil {
			return nil
		}
		staged, err := replica.ReadTransaction(job.id)
		if err != nil {
			return nil
		}
		isStaged = staged.IsStaged(job.key.GetAttempt(home))
	}
	reply := message{kind: messageAnswer, flags: flagAborted, group: received.inquiry.vote.group, key: received.key, id: received.id, inquiry: received.inquiry}
	switch {
	case job == nil:
		intent := record.Intent{Attempt: received.key.GetAttempt(home), Participant: record.Participant{Sequence: received.inquiry.vote.sequence}}
		intent.Participant.Slot, _ = base.GetSlotRange(reply.group.Shard(), c.GetShardCount())
		if record.IsCommitted(&intent, &recorded) {
			reply.flags = flagCommitted
		}
		reply.flags |= flagFinal
	case (job.hasAllGrants() || slices.ContainsFunc(job.parts, func(voted part) bool { return voted.isAcknowledged })) && isStaged:
		reply.flags = flagCommitted
		if reply.inquiry.isStatusProbe() && job.phase != phaseFinalizing {
			job.deferAnswer(reply)
			return nil
		}
	case job.phase == phaseVoting && job.countParts(partRefused, partRefused) == 0:
		return job
	}
	if reply.group.Shard() != 0 {
		c.send(received.inquiry.node, &reply)
	}
	return nil
}

func (c *coordinator) handleQueryResult(from base.NodeID, received *message) {
	if received.flags&flagFollowers != 0 && !c.followerAnswers.addAnswer(from, received) {
		return
	}
	hasVoted := received.flags&flagUnchanged == 0
	if hasVoted {
		c.handleVote(from, received)
	}
	holdCount := c.GetHoldCount()
	job := c.answerInquiry(findGroup(received.group, received.key.Slot, c.GetShardCount()), received)
	if job != nil && (!hasVoted || job.hasAllGrants()) {
		c.reportUndecided(job, received, holdCount)
	}
}

// reportUndecided answers a probe after a quorum check. A later leader of the home could have decided
// the attempt, and released the vote that a query has missed. holdCount is from before answerInquiry.
func (c *coordinator) reportUndecided(job *Transaction, received *message, holdCount uint64) {
	repeated := message{kind: messageInquire, group: job.group, key: job.key, id: bytes.Clone(job.id), inquiry: received.inquiry}
	lacksOnlyRecord := job.hasAllGrants()
	c.ConfirmLeadership(job.group, job.term, func(err error) {
		switch {
		case err != nil || repeated.inquiry.vote.group.Shard() == 0:
		case lacksOnlyRecord && holdCount != c.GetHoldCount() && c.mayHaveRecord(&repeated):
			c.handleInquiry(&repeated) // The staged record can be within the mark of a cut.
		default:
			c.send(repeated.inquiry.node, &message{kind: messageAnswer, group: repeated.inquiry.vote.group, key: repeated.key, id: repeated.id, inquiry: repeated.inquiry})
		}
	})
}

// mayHaveRecord is false only if the home of the inquiry received has applied no record of its id.
func (c *coordinator) mayHaveRecord(received *message) bool {
	replica, _ := c.getServingReplica(received.group)
	if replica == nil {
		return true
	}
	recorded, err := replica.ReadTransaction(received.id)
	return err != nil || recorded.Outcome != 0
}
