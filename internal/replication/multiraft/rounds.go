package multiraft

import "time"

// At a few thousand proposals a second, each would get packets and a sync of its own. Where a commit
// takes milliseconds anyway, a node then replicates in rounds: it takes its proposals and quorum
// checks at intervals, which halves its packets (journal/replication-rounds.md).
const (
	// The interval is two thirds of the mean commit latency. Go's timers cannot keep a shorter one than the minimum.
	minRoundInterval = 1200 * time.Microsecond
	maxRoundInterval = 2 * time.Millisecond
	// maxCountedLatency keeps a stall from raising that mean much.
	maxCountedLatency = 2 * maxRoundInterval
	// Below minRoundRate proposals a second a round has little to share, and above maxRoundRate the
	// running sync collects enough.
	minRoundRate = 1000
	maxRoundRate = 16000
	// maxRoundCount waiting requests start a round early.
	maxRoundCount = 64
	// rateWindow is the period over which the rate of proposals is measured.
	rateWindow = 200 * time.Millisecond
	// Rounds last for roundsDuration before the rate is measured without them again. If they lowered
	// it in maxSlowWindowCount consecutive windows, they pause for roundsPause.
	roundsDuration     = 30 * time.Second
	roundsPause        = 6 * time.Second
	maxSlowWindowCount = 3
)

// roundPolicy decides whether a node uses rounds. Clients that wait for each reply would lose
// throughput to them, so it keeps them only if the rate of proposals stays what it was without.
// No decision rests on one window, because a stall lowers the rate of one and raises that of the next.
type roundPolicy struct {
	// interval is 0 without rounds.
	interval time.Duration
	// windowCount proposals have committed since windowStart, with latencies that add up to latencySum.
	windowStart, latencySum time.Duration
	windowCount             int
	// previousRate and previousLatency describe the last window.
	previousRate    float64
	previousLatency time.Duration
	// freeRate was measured without rounds. The last slowWindowCount windows were well below it.
	freeRate        float64
	slowWindowCount int
	// endTime is when the present decision ends.
	endTime time.Duration
}

func (p *roundPolicy) observeCommit(proposalCount int, latency time.Duration) {
	p.latencySum += time.Duration(proposalCount) * min(latency, maxCountedLatency)
	p.windowCount += proposalCount
}

func (p *roundPolicy) update(now time.Duration) {
	if now-p.windowStart < rateWindow {
		return
	}
	rate, latency := float64(p.windowCount)/(now-p.windowStart).Seconds(), p.latencySum/time.Duration(max(p.windowCount, 1))
	steadyRate, interval := min(rate, p.previousRate), min(latency*2/3, p.previousLatency*2/3, maxRoundInterval)
	p.windowStart, p.windowCount, p.latencySum, p.previousRate, p.previousLatency = now, 0, 0, rate, latency
	p.slowWindowCount++
	if p.interval == 0 || rate >= 0.8*p.freeRate {
		p.slowWindowCount = 0
	}
	switch {
	case p.interval == 0:
		if now >= p.endTime && steadyRate >= minRoundRate && steadyRate <= maxRoundRate && interval >= minRoundInterval {
			p.interval, p.freeRate, p.endTime = interval, steadyRate, now+roundsDuration
		}
	case p.slowWindowCount >= maxSlowWindowCount:
		p.interval, p.endTime = 0, now+roundsPause
	case now >= p.endTime || steadyRate > maxRoundRate || latency > 0 && latency < minRoundInterval:
		p.interval, p.endTime = 0, now+2*rateWindow
	default:
		p.interval = max(interval, minRoundInterval)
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
