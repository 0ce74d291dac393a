package transport

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// The kernel of a paused or busy process still acknowledges its packets in time. So the statistics of
// TCP tell a congested network from a slow node.

const (
	// lossRetention is how long a lost packet counts as congestion.
	lossRetention = 5 * time.Second
	// minLossCount losses within lossRetention are congestion. Fewer occur on a busy host without any: it
	// reorders packets, and a retransmission counts until the peer has reported it as a duplicate.
	minLossCount = 4
	// minStatisticsInterval spaces the system calls of one link.
	minStatisticsInterval = 100 * time.Millisecond
	// maxUncongestedDelay exceeds the 40 ms by which Linux delays an acknowledgement.
	maxUncongestedDelay = 50 * time.Millisecond
)

// tcpStatistics describes one connection.
type tcpStatistics struct {
	// lossCount grows with the packets that are lost in either direction.
	lossCount int64
	// queueingDelay is the smoothed round trip less the shortest one.
	queueingDelay time.Duration
}

// congestionDetector follows the statistics of one link while it is polled.
type congestionDetector struct {
	latest               tcpStatistics
	sampleTime, lossTime time.Time
	// referenceLossCount is the lossCount of the sample at referenceTime.
	referenceLossCount int64
	referenceTime      time.Time
}

func (d *congestionDetector) addSample(now time.Time, sample tcpStatistics) {
	isRecent := now.Sub(d.referenceTime) < lossRetention
	hasLosses := isRecent && sample.lossCount-d.referenceLossCount >= minLossCount
	if hasLosses {
		d.lossTime = now
	}
	if hasLosses || !isRecent {
		d.referenceLossCount, d.referenceTime = sample.lossCount, now
	}
	d.latest, d.sampleTime = sample, now
}

func (d *congestionDetector) isCongested(now time.Time) bool {
	return now.Sub(d.lossTime) < lossRetention || d.latest.queueingDelay > maxUncongestedDelay
}

// IsNetworkCongested reports whether the link to node on lane, or any of LaneRaft, queues packets or has
// recently lost one. It finds only the losses between two calls within lossRetention.
func (t *Transport) IsNetworkCongested(lane Lane, node base.NodeID) (isCongested bool) {
	now := time.Now()
	t.links.Range(func(_, value any) bool {
		if l := value.(*link); l.lane == LaneRaft || (l.lane == lane && l.peer == node) {
			isCongested = l.pollCongestion(now) || isCongested
		}
		return true // A skipped link would later report its old losses as new.
	})
	return isCongested
}

func (l *link) pollCongestion(now time.Time) (isCongested bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil {
		return false
	}
	if now.Sub(l.congestion.sampleTime) >= minStatisticsInterval {
		l.congestion.addSample(now, l.current.socket.readStatistics())
	}
	return l.congestion.isCongested(now)
}
