package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// overdueDelay is the delay of an answer that means overload. A lower one would also limit shards that
	// are only slow, whose throughput rises with the attempts in flight.
	overdueDelay = 500 * time.Millisecond
	// clusterParticipantLimit is the lowest sum of all nodes' limits for one shard.
	clusterParticipantLimit = 512
	// minParticipantLimit applies in a cluster so large that its share of clusterParticipantLimit would be lower.
	minParticipantLimit = 2
	// limitIncreaseInterval spaces the increases of a limit that refuses transactions.
	limitIncreaseInterval = 100 * time.Millisecond
	// limitRetention is how long a limit outlasts its last refusal and its last overdue request.
	limitRetention = time.Second
)

// participantLimits bounds the attempts that await an answer of each overloaded shard. All nodes send to
// the shard of a hot account, each too little for its own admission to notice. Every late answer causes
// resends, so without this bound that shard stays overloaded after the cause has gone.
type participantLimits map[base.GroupID]*participantLimit

type participantLimit struct {
	// limit is 0 until the end of the tick that creates it. awaitingCount is exact after each tick, and
	// does not fall between ticks.
	limit, awaitingCount                   int
	needsDecrease, hasRefused, hasOverdue  bool
	decreaseTime, increaseTime, expiryTime time.Duration
}

// noteUnanswered is called, during a tick, for each request that a responsive leader has not answered.
func (l participantLimits) noteUnanswered(job *Transaction, awaited *part, now time.Duration) {
	delay := now - awaited.firstSendTime - time.Duration(len(awaited.operations))*resendTimePerByte
	if delay < overdueDelay {
		return
	}
	entry := l[awaited.group]
	if entry == nil {
		entry = &participantLimit{needsDecrease: true}
		l[awaited.group] = entry
	}
	// An attempt from before the last decrease says nothing about the current limit.
	entry.hasOverdue, entry.needsDecrease = true, entry.needsDecrease || job.attemptTime > entry.decreaseTime
}

func (t *Transaction) isAwaiting(awaited *part) bool {
	return (t.phase == phaseVoting && awaited.state <= partRequested) || (t.phase == phaseAnnouncing && !awaited.isAcknowledged)
}

// updateLimits ends a tick.
func (l participantLimits) updateLimits(jobs []*Transaction, nodeCount int, now time.Duration) {
	for _, entry := range l {
		entry.awaitingCount = 0
	}
	for _, job := range jobs {
		for index := range job.parts {
			awaited := &job.parts[index]
			if entry := l[awaited.group]; entry != nil && job.isAwaiting(awaited) {
				entry.awaitingCount++
			}
		}
	}
	minLimit := max(clusterParticipantLimit/nodeCount, minParticipantLimit)
	for group, entry := range l {
		if entry.hasOverdue || entry.hasRefused {
			entry.expiryTime = now + limitRetention
		}
		switch {
		case now >= entry.expiryTime:
			delete(l, group)
		case entry.needsDecrease:
			entry.limit, entry.decreaseTime = max(entry.awaitingCount*2/3, minLimit), now
		case entry.hasRefused && !entry.hasOverdue && now >= entry.increaseTime+limitIncreaseInterval:
			entry.limit, entry.increaseTime = entry.limit+entry.limit/8+1, now
		}
		entry.needsDecrease, entry.hasRefused, entry.hasOverdue = false, false, false
	}
}

// tryAdmit reports whether every shard of job has room for another attempt, and if so counts it.
func (l participantLimits) tryAdmit(job *Transaction) bool {
	for index := 0; index < len(job.parts) && len(l) > 0; index++ {
		if entry := l[job.parts[index].group]; entry != nil && entry.awaitingCount >= entry.limit {
			entry.hasRefused = true
			return false
		}
	}
	for index := 0; index < len(job.parts) && len(l) > 0; index++ {
		if entry := l[job.parts[index].group]; entry != nil {
			entry.awaitingCount++
		}
	}
	return true
}
