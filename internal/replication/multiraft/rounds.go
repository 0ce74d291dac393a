package multiraft

import "time"

// At a few thousand proposals a second, each would get packets and a sync of its own. A node therefore replicates
// in rounds where requests take milliseconds anyway (journal/replication-rounds.md):
//
//   - While commits are slow, it takes its proposals and quorum checks at intervals.
//   - While the batches of a node in a large cluster queue, the rounds are also exclusive: each has one sync and
//     one batch for each peer, and the transport joins the other messages to a peer. That saves packets, not CPU time.
const (
	// Go's timers cannot keep a shorter interval than minRoundInterval.
	minRoundInterval = 1200 * time.Microsecond
	// Slow commits cause an interval of two thirds of their mean latency, up to maxLatencyInterval.
	maxLatencyInterval = 2 * time.Millisecond
	// Queues cause one of queueDelayFactor times their mean delay, from maxLatencyInterval to maxRoundInterval.
	// A request passes more queues than that in each commit, so rounds never dominate its latency.
	queueDelayFactor = 4
	maxRoundInterval = 10 * time.Millisecond
	// maxCountedDelay keeps a stall from raising either mean much.
	maxCountedDelay = 4 * time.Millisecond
	// Below minRoundRate proposals a second, a round has little to share.
	minRoundRate = 1000
	// Above maxRoundRate, the running sync collects enough.
	maxRoundRate = 16_000
	// maxRoundCount waiting requests start a round early.
	maxRoundCount = 64
	// rateWindow is the period over which the load is measured.
	rateWindow = 200 * time.Millisecond
	// Rounds last for roundsDuration before the throughput is measured without them again. If they lowered
	// it in maxSlowWindowCount consecutive windows, they pause for roundsPause.
	roundsDuration     = 30 * time.Second
	roundsPause        = 6 * time.Second
	maxSlowWindowCount = 3
)

// delaySum adds up delays for their mean.
type delaySum struct {
	total time.Duration
	count int
}

func (s *delaySum) add(count int, delay time.Duration) {
	s.total += time.Duration(count) * min(delay, maxCountedDelay)
	s.count += count
}

func (s *delaySum) getMean() time.Duration { return s.total / time.Duration(max(s.count, 1)) }

// loadSample describes one window. The rates are per second.
type loadSample struct {
	proposalRate, byteRate    float64
	commitLatency, queueDelay time.Duration
}

// roundSchedule is zero without rounds.
type roundSchedule struct {
	interval    time.Duration
	isExclusive bool
}

// getTimeUntilRound takes the time since the last round. It prefers the end of a sync, when the round's appends
// share packets with the acknowledgements of that sync, but lets no read wait long for a slow disk.
func (s roundSchedule) getTimeUntilRound(elapsed time.Duration, hasSyncEnded, expectsSync bool) time.Duration {
	switch {
	case hasSyncEnded && s.isExclusive:
		return 0
	case hasSyncEnded:
		return s.interval*2/3 - elapsed
	case expectsSync:
		return s.interval + min(s.interval, maxLatencyInterval) - elapsed
	}
	return s.interval - elapsed
}

// roundPolicy decides whether a node uses rounds.
// No decision rests on one window, because a stall lowers the rate of one and raises that of the next.
type roundPolicy struct {
	roundSchedule
	// isPacketBound is CoreConfig.IsPacketBound.
	isPacketBound func() bool
	// commits, committedBytes and arrivals count from windowStart.
	windowStart       time.Duration
	commits, arrivals delaySum
	committedBytes    int64
	previous          loadSample
	// freeByteRate was measured without rounds. The last slowWindowCount windows were well below it. Throughput
	// is measured in bytes, because rounds let a proposal carry more transactions.
	freeByteRate    float64
	slowWindowCount int
	// endTime is when the present decision ends.
	endTime time.Duration
}

func (p *roundPolicy) observeCommit(proposalCount int, byteCount int64, latency time.Duration) {
	p.commits.add(proposalCount, latency)
	p.committedBytes += byteCount
}

// update reports whether a window has ended.
func (p *roundPolicy) update(now time.Duration) bool {
	if now-p.windowStart < rateWindow {
		return false
	}
	seconds, previous := (now - p.windowStart).Seconds(), p.previous
	latest := loadSample{float64(p.commits.count) / seconds, float64(p.committedBytes) / seconds, p.commits.getMean(), p.arrivals.getMean()}
	steady := loadSample{
		min(latest.proposalRate, previous.proposalRate), min(latest.byteRate, previous.byteRate),
		min(latest.commitLatency, previous.commitLatency), min(latest.queueDelay, previous.queueDelay),
	}
	p.windowStart, p.commits, p.arrivals, p.committedBytes, p.previous = now, delaySum{}, delaySum{}, 0, latest
	// Exclusive rounds need no check of the throughput: if they leave the network idle, the queues end.
	hasLoad := steady.proposalRate >= minRoundRate || p.isExclusive && 2*max(latest.proposalRate, previous.proposalRate) >= minRoundRate
	switch interval := queueDelayFactor * steady.queueDelay; {
	case interval >= maxLatencyInterval && hasLoad && steady.proposalRate <= maxRoundRate && p.isPacketBound != nil && p.isPacketBound():
		p.roundSchedule = roundSchedule{min(interval, maxRoundInterval), true}
	case p.isExclusive:
		p.roundSchedule, p.endTime = roundSchedule{}, now+2*rateWindow
	default:
		p.followLatency(now, latest, steady)
	}
	return true
}

// followLatency keeps rounds only if the throughput stays what it was without them, because clients that
// wait for each reply would lose some.
func (p *roundPolicy) followLatency(now time.Duration, latest, steady loadSample) {
	p.slowWindowCount++
	if p.interval == 0 || latest.byteRate >= 0.8*p.freeByteRate {
		p.slowWindowCount = 0
	}
	switch interval := min(steady.commitLatency*2/3, maxLatencyInterval); {
	case p.interval == 0:
		if now >= p.endTime && steady.proposalRate >= minRoundRate && steady.proposalRate <= maxRoundRate && interval >= minRoundInterval {
			p.interval, p.freeByteRate, p.endTime = interval, steady.byteRate, now+roundsDuration
		}
	case p.slowWindowCount >= maxSlowWindowCount:
		p.interval, p.endTime = 0, now+roundsPause
	case now >= p.endTime || steady.proposalRate > maxRoundRate || latest.commitLatency > 0 && latest.commitLatency < minRoundInterval:
		p.interval, p.endTime = 0, now+2*rateWindow
	default:
		p.interval = max(interval, minRoundInterval)
	}
}

func (c *Core) tickRounds() {
	if c.rounds.update(c.now) {
		for _, p := range c.orderedPeers {
			p.queueDelay.endWindow()
		}
	}
}
