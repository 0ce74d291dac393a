package recovery

import (
	"slices"
	"time"
)

const (
	// outageTimeout is how long a group must lack a majority of running nodes, while no other shard gains a leader.
	outageTimeout = 5 * time.Second
	// electionStallTimeout covers a group whose nodes run and elect no leader, as when they wait for an operator.
	electionStallTimeout = 30 * time.Second
	// roundStallTimeout covers rounds that fail although every shard has a leader.
	roundStallTimeout = maxRoundFailureCount * 2 * checksumTimeout
)

// startWait decides from the polls of one node whether a checksum round can still be expected. It has no clock.
type startWait struct {
	// leaseTime is when this node was first seen to have a lease, or zero.
	leaseTime time.Time
	// lastVerdict stays verdictMismatch until a round matches. It ignores verdictUnknown after verdictRunning.
	lastVerdict verdict
	// progressTime is when the number of shards without a leader fell to minLeaderlessCount. Only a new
	// minimum counts, so that a shard which keeps losing its leader cannot prolong the wait without end.
	progressTime       time.Time
	minLeaderlessCount int
	// noOutageTime is the start of the last poll that showed no outage, and outageTime that of the last one that did.
	noOutageTime, outageTime time.Time
}

func (w *startWait) addPoll(poll verdictPoll) {
	if w.lastVerdict != verdictMismatch && (poll.Verdict != verdictUnknown || w.lastVerdict != verdictRunning) {
		w.lastVerdict = poll.Verdict
	}
	if poll.Verdict == verdictOutage {
		w.outageTime = poll.startTime
	} else {
		w.noOutageTime = poll.startTime
	}
	hasCount := poll.LeaderlessCount > 0 || poll.Verdict == verdictRunning
	if hasCount && (w.progressTime.IsZero() || poll.LeaderlessCount < w.minLeaderlessCount) {
		w.progressTime, w.minLeaderlessCount = poll.startTime, poll.LeaderlessCount
	}
}

// isRoundImpossible reports whether a leader elected at electionTime may serve without a round. Before its first lease,
// a node serves no client, and delays the report that a round needs.
func (w *startWait) isRoundImpossible(electionTime, now time.Time) bool {
	stallTime := slices.MaxFunc([]time.Time{electionTime, w.leaseTime, w.progressTime}, time.Time.Compare)
	switch {
	case w.lastVerdict == verdictMismatch || w.leaseTime.IsZero():
		return false
	case w.lastVerdict == verdictRunning:
		return now.Sub(stallTime) >= roundStallTimeout
	}
	return min(w.outageTime.Sub(stallTime), w.outageTime.Sub(w.noOutageTime)) >= outageTimeout || now.Sub(stallTime) >= electionStallTimeout
}

func (w *startWait) describeObstacle() string {
	switch w.lastVerdict {
	case verdictOutage:
		return "a shard or the system group has no majority of running nodes"
	case verdictRunning:
		return "no checksum round has succeeded within " + roundStallTimeout.String()
	}
	return "a shard or the system group has elected no leader within " + electionStallTimeout.String()
}
