package txn

import (
	"maps"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// schedule is the order in which an attempt requests its votes. The same rule commits all of them.
type schedule uint8

const (
	// scheduleParallel stages the record and requests all votes at once. It takes one round of
	// replication, and four messages for each other shard.
	scheduleParallel schedule = iota
	// scheduleLinear goes from the home through at most two other shards, and the last one writes
	// directly. It takes two rounds, and two messages for one other shard or five for two.
	scheduleLinear
	// scheduleContendedLast is parallel, except that the shard of a contended key then writes directly.
	// That key gets no intents, so all of its guards are decided on arrival.
	scheduleContendedLast
	// scheduleAscending takes one shard at a time, in ascending order, which rules out deadlock.
	scheduleAscending
	// scheduleStageLast stages the record after all grants. Until then the coordinator can abort, so
	// a shard that stays silent leaves no intents on the others.
	scheduleStageLast
)

const (
	// contentionTimeout is how long a slot counts as contended after a transaction waited on it.
	// A slot that has had busyUseCount transactions since then stays contended for busyContentionTimeout.
	contentionTimeout     = 5 * time.Second
	busyContentionTimeout = time.Minute
	busyUseCount          = 12
	// deadlockTimeout is how long a slot counts as prone to deadlock.
	deadlockTimeout = time.Second
	// maxWaitTimeoutCount is the number of withdrawn attempts after which a transaction uses scheduleAscending.
	maxWaitTimeoutCount = 2
	// Each further attempt of a transaction follows a quarter as many undecided predecessors, down to
	// minChainLength. That bounds the attempts that one restart wastes, and still shares the rounds.
	maxChainLength, minChainLength = 4096, 64
)

// contention is what this coordinator has recently seen of one slot.
type contention struct {
	expiryTime, deadlockExpiryTime time.Duration
	useCount                       int
}

type contentionTable map[base.Slot]*contention

func (t contentionTable) addSlot(slot base.Slot, now time.Duration) *contention {
	if t[slot] == nil {
		t[slot] = &contention{}
	}
	t[slot].expiryTime = now + contentionTimeout
	return t[slot]
}

func (t contentionTable) removeExpired(now time.Duration) {
	maps.DeleteFunc(t, func(_ base.Slot, entry *contention) bool {
		return now >= entry.expiryTime && (entry.useCount < busyUseCount || now >= entry.expiryTime+busyContentionTimeout)
	})
}

// findContendedPart returns the part of job with the most used contended slot, or nil. isDeadlockProne
// means that another part is contended too, and that such transactions have recently blocked each other.
// With one contended part, scheduleAscending would only put more intents on its key.
func (c *coordinator) findContendedPart(job *Transaction) (hottest *part, isDeadlockProne bool) {
	// A key with a small fraction of the hottest one's transactions does not count as contended beside it.
	const maxUseRatio = 8
	highestCount, secondCount := 0, 0
	isDeadlockProne = job.waitTimeoutCount >= maxWaitTimeoutCount
	for index := 0; index < len(job.slots) && len(c.contended) > 0; index++ {
		entry := c.contended[job.slots[index]]
		if entry == nil {
			continue
		}
		contended := job.findPart(findGroup(job.group, job.slots[index], c.GetShardCount()))
		isDeadlockProne = isDeadlockProne || c.now < entry.deadlockExpiryTime
		entry.useCount++
		if contended != hottest {
			secondCount = max(secondCount, min(entry.useCount, highestCount))
		}
		if entry.useCount > highestCount {
			hottest, highestCount = contended, entry.useCount
		}
	}
	job.hasSeveralContendedParts = secondCount*maxUseRatio > highestCount
	isStarving := job.waitTimeoutCount >= 2*maxWaitTimeoutCount && highestCount < busyUseCount
	return hottest, isDeadlockProne && (job.hasSeveralContendedParts || isStarving)
}

// planAttempt selects the schedule of the next attempt of job, and ranks its parts.
func (c *coordinator) planAttempt(job *Transaction) {
	hasSilentShard := false
	for index := range job.parts {
		job.parts[index].partAttempt = partAttempt{}
		hasSilentShard = hasSilentShard || c.silentShards[job.parts[index].group]
	}
	contended, isDeadlockProne := c.findContendedPart(job)
	job.attempt = attempt{key: job.key}
	switch {
	case hasSilentShard && (contended == nil || c.silentShards[contended.group] || job.needsAllVotes):
		job.schedule = scheduleStageLast
	case job.needsAllVotes:
		job.rankRefusedPartsLast()
	case isDeadlockProne && !c.silentShards[job.parts[len(job.parts)-1].group]:
		job.schedule = scheduleAscending
		for index := range job.parts {
			job.parts[index].rank, job.parts[index].isDirect = int16(index), index == len(job.parts)-1
		}
	case job.unorderedCount == 0 && !hasSilentShard && c.PrefersLinearSchedule() && planLinearPath(job, contended):
		job.schedule = scheduleLinear
	case contended != nil:
		job.schedule, contended.rank, contended.isDirect = scheduleContendedLast, 1, true
	}
}

// planLinearPath ranks the parts of job if at most two are outside its home. The contended part, which
// may be nil, goes last, or else a credit.
func planLinearPath(job *Transaction, contended *part) bool {
	var middle, last *part
	for index := range job.parts {
		if next := &job.parts[index]; next.group != job.group {
			if middle != nil {
				return false
			}
			middle, last = last, next
		}
	}
	if middle != nil && (middle == contended || (last != contended && middle.hasIncrement && !middle.hasGuard)) {
		middle, last = last, middle
	}
	if last == nil || (contended != nil && contended != last) {
		return false
	}
	if middle != nil {
		middle.isMiddle = true
	}
	last.rank, last.isDirect = 1, true
	return true
}

// mayStart reports whether the planned attempt of job need not wait for a predecessor any longer.
func (c *coordinator) mayStart(job *Transaction) bool {
	if job.schedule == scheduleAscending {
		return job.unorderedCount == 0
	}
	lengthLimit := max(int32(maxChainLength)>>(2*job.attemptCount), minChainLength)
	return c.visitPredecessors(job, func(earlier *Transaction, group base.GroupID) bool {
		isRequested, isCommit := earlier.hasRequested(group)
		job.chainLength = max(job.chainLength, earlier.chainLength+1)
		switch own := job.findPart(group); {
		case earlier.attemptTime < job.suspensionTime || job.chainLength >= lengthLimit:
			return false
		case own == nil || !own.isDirect:
			return isRequested && !job.hasFailedSpeculatively
		default:
			return isCommit || (earlier.phase == phaseVoting && !earlier.isWithdrawn)
		}
	})
}

func (s schedule) hasDirectWrite() bool { return s != scheduleParallel && s != scheduleStageLast }
