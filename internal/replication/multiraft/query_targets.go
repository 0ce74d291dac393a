package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// A quorum check asks only the quorum that has lately answered fastest, which halves its packets. The other
// voters are asked when that quorum is late. Time only selects the voters: it never replaces a reply.
const (
	// An unanswered quorum check is sent to all voters after three times the usual latency, within these bounds.
	minHedgeDelay, maxHedgeDelay = 3 * time.Millisecond, 25 * time.Millisecond
	// querySampleInterval is the time after which a voter is asked again although it was slower.
	querySampleInterval = 500 * time.Millisecond
)

// queryLatency measures how fast a peer answers quorum checks, with one sample in flight at a time.
type queryLatency struct {
	// round is that of the sample in flight, or 0. It was sent at sampleTime.
	round                           uint64
	sampleTime, queryTime, smoothed time.Duration
}

func (l *queryLatency) observeQuery(round uint64, now time.Duration) {
	l.queryTime = now
	if l.round == 0 {
		l.round, l.sampleTime = round, now
	}
}

func (l *queryLatency) observeReply(round uint64, now time.Duration) {
	if l.round != 0 && round >= l.round {
		// The bound keeps one stall from excluding a voter, which then gets few samples.
		sample := min(now-l.sampleTime, 2*l.smoothed+minHedgeDelay)
		l.round, l.smoothed = 0, (3*cmp.Or(l.smoothed, sample)+sample)/4
	}
}

// estimateLatency grows while the peer is silent.
func (l *queryLatency) estimateLatency(now time.Duration) time.Duration {
	if l.round == 0 {
		return l.smoothed
	}
	return max(l.smoothed, now-l.sampleTime)
}

// queryVoters sends the current round to enough voters for a quorum, and to those that are due for a sample.
func (q *confirmationQueue) queryVoters() {
	c := q.core
	candidates := slices.DeleteFunc(append(make([]base.ReplicaID, 0, 8), q.membership.voters...), func(id base.ReplicaID) bool { return id == q.id || !c.isUp(id) })
	slices.SortStableFunc(candidates, func(left, right base.ReplicaID) int {
		return cmp.Compare(c.getPeer(left.Node()).queries.estimateLatency(c.now), c.getPeer(right.Node()).queries.estimateLatency(c.now))
	})
	isLate, isBroadcast := c.isExpired(q.confirmations[0].submitTime, max(q.hedgeDelay, minHedgeDelay)), true
	for index, id := range candidates {
		latency := &c.getPeer(id.Node()).queries
		hasQuorum := q.membership.hasQuorum(func(voter base.ReplicaID) bool { return voter == q.id || slices.Contains(candidates[:index], voter) })
		if hasQuorum && !isLate && !c.isExpired(latency.queryTime, querySampleInterval) {
			isBroadcast = false
			continue
		}
		if !hasQuorum {
			q.hedgeDelay = min(max(3*latency.smoothed, minHedgeDelay), maxHedgeDelay)
		}
		latency.observeQuery(c.confirmationRound, c.now)
		c.sendSignal(id, signal{kind: itemTermQuery, group: q.group, term: q.hardState.Term, round: c.confirmationRound})
	}
	if isBroadcast {
		q.broadcastRound = c.confirmationRound
	} else {
		c.hedgeTime = cmp.Or(c.hedgeTime, c.now+q.hedgeDelay)
	}
}

// hedgeQueries repeats the late quorum checks that some voter was not asked for.
func (c *Core) hedgeQueries() {
	c.hedgeTime = 0
	for _, r := range c.ordered {
		q := &r.quorumChecks
		index := slices.IndexFunc(q.confirmations, func(pending pendingConfirmation) bool { return pending.round > q.broadcastRound })
		if index < 0 {
			continue
		}
		if deadline := q.confirmations[index].submitTime + q.hedgeDelay; deadline > c.now {
			c.hedgeTime = min(cmp.Or(c.hedgeTime, deadline), deadline)
		} else {
			q.needsRequest = true
			r.markDirty()
		}
	}
}
