package multiraft

import "time"

// At a few thousand proposals a second, each would get packets and a sync of its own. Where a commit
// takes milliseconds anyway, a node then replicates in rounds: it takes its proposals and quorum
// checks at intervals, which halves its packets (journal/replication-rounds.md).
const (
	// The interval is two thirds of the fastest commit. Go's timers cannot keep a shorter one than the minimum.
	minRoundInterval = 1200 * time.Microsecond
	maxRoundInterval = 2 * time.Millisecond
	// Below minRoundRate proposals a second a round has little to share, and above maxRoundRate the
	// running sync collects enough.
	minRoundRate = 1500
	maxRoundRate = 16000
	// maxRoundCount waiting requests start a round early.
	maxRoundCount = 64
	// rateWindow is the period over which the rate of proposals is measured.
	rateWindow = 200 * time.Millisecond
	// Rounds last for roundsDuration before the rate is measured without them again. If they lowered
	// it, they pause for roundsPause.
	roundsDuration = 10 * time.Second
	roundsPause    = 2 * time.Second
)

// roundPolicy decides whether a node uses rounds. Clients that wait for each reply would lose
// throughput to them, so it keeps them only if the rate of proposals stays what it was without.
type roundPolicy struct {
	// interval is 0 without rounds.
	interval time.Duration
	// windowCount proposals have committed since windowStart, the fastest in minLatency.
	windowStart, minLatency time.Duration
	windowCount             int
	// freeRate is the rate of the last window without rounds.
	freeRate float64
	// endTime is when the present decision ends.
	endTime time.Duration
}

func (p *roundPolicy) observeCommit(proposalCount int, latency time.Duration) {
	if p.windowCount == 0 || latency < p.minLatency {
		p.minLatency = latency
	}
	p.windowCount += proposalCount
}

func (p *roundPolicy) update(now time.Duration) {
	if now-p.windowStart < rateWindow {
		return
	}
	rate, interval := float64(p.windowCount)/(now-p.windowStart).Seconds(), min(p.minLatency*2/3, maxRoundInterval)
	p.windowStart, p.windowCount = now, 0
	switch {
	case p.interval == 0:
		if now >= p.endTime && rate >= minRoundRate && rate <= maxRoundRate && interval >= minRoundInterval {
			p.interval, p.freeRate, p.endTime = interval, rate, now+roundsDuration
		}
	case rate < 0.8*p.freeRate:
		p.interval, p.endTime = 0, now+roundsPause
	case now >= p.endTime || rate > maxRoundRate:
		p.interval, p.endTime = 0, now
	}
}

// isRoundDue prefers the end of a sync, when the round's appends share packets with the
// acknowledgements of that sync.
func isRoundDue(elapsed, interval time.Duration, hasSyncEnded, isSyncing bool) bool {
	switch {
	case hasSyncEnded:
		return elapsed >= interval*2/3
	case isSyncing:
		return elapsed >= 2*interval
	}
	return elapsed >= interval
}

// takeRequestsLocked passes the waiting requests to the Core, unless they wait for the next round.
func (h *Host) takeRequestsLocked(hasSyncEnded bool) {
	interval := h.core.rounds.interval
	if h.isInRound != (interval != 0) {
		h.isInRound = interval != 0
		h.proposals.setPolled(h.isInRound)
		h.confirmations.setPolled(h.isInRound)
	}
	if h.isInRound {
		elapsed := time.Since(h.roundTime)
		count, byteCount := h.proposals.getSize()
		if !isRoundDue(elapsed, interval, hasSyncEnded, h.core.isWriting) && count < maxRoundCount && byteCount <= maxInlineProposalBytes {
			h.roundTimer.Reset(interval - elapsed%interval)
			return
		}
		h.roundTime = h.roundTime.Add(elapsed)
		h.roundTimer.Reset(interval)
	}
	h.core.startRound(h.isInRound)
	h.takeProposalsLocked()
	h.confirmations.drain(h.core.Confirm)
}
