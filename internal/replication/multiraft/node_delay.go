package multiraft

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// The delay of a node is what it adds to a commit that it leads: its share of a round trip to its peers, and one sync of
// its log. A lack of CPU time, of packets or of a fast disk all raise it. From base.FeatureRelief on, each batch ends with
// a delayReport, which times the round trip and tells the peer that delay. No wall clock can raise it.
const (
	// delayWindowCount is the number of windows of which a delaySeries takes the median. A single pause spoils two.
	delayWindowCount = 5
	// sustainedTickCount ticks must show a delay that the arrival times of batches do not confirm. It may be that of two
	// slow peers, which need that long to find out.
	sustainedTickCount = 8
	// peakDecayTickCount is the time constant of peakDelay.
	peakDecayTickCount = 6
	// propagationWindow is the period over which the lowest round trip to a peer is taken as that of an empty link.
	propagationWindow = 10 * time.Second
	// maxReportedMicros, which is 35 years, keeps sums and multiples of reported durations from overflowing.
	maxReportedMicros = 1 << 50
)

// delaySeries is the median of the means of the last windows. A window is a tick that had samples.
type delaySeries struct {
	total       time.Duration
	sampleCount int
	means       [delayWindowCount]time.Duration
	median      time.Duration
}

func (s *delaySeries) addSample(delay time.Duration) {
	s.total += delay
	s.sampleCount++
}

func (s *delaySeries) endWindow() {
	if s.sampleCount == 0 {
		return
	}
	copy(s.means[1:], s.means[:])
	s.means[0], s.total, s.sampleCount = s.total/time.Duration(s.sampleCount), 0, 0
	sorted := s.means
	slices.Sort(sorted[:])
	s.median = sorted[delayWindowCount/2]
}

// delayReport is the content of an itemDelayReport. Durations travel in microseconds.
type delayReport struct {
	state reliefState
	delay time.Duration
	// otherRoundTrip is the sender's lowest round trip to any peer but the receiver, or 0 if it has none.
	otherRoundTrip time.Duration
	// sendTime is the sender's monotonic time. echoTime is the last sendTime of the receiver plus the time for which
	// the sender has held it, or 0.
	sendTime, echoTime time.Duration
}

func appendDelayReport(batch []byte, report delayReport) []byte {
	batch = append(batch, byte(itemDelayReport), byte(report.state))
	return base.AppendUvarints(batch, uint64(report.delay/time.Microsecond), uint64(report.otherRoundTrip/time.Microsecond),
		uint64(report.sendTime/time.Microsecond), uint64(report.echoTime/time.Microsecond))
}

// readDelayReport decodes what follows the kind of the item.
func readDelayReport(decoder *base.Decoder) delayReport {
	readDuration := func() time.Duration {
		return time.Duration(min(decoder.ReadUvarint(), maxReportedMicros)) * time.Microsecond
	}
	state := reliefState(decoder.ReadUint8())
	if state >= reliefStateEnd {
		decoder.FailUnknown("relief state", uint64(state))
	}
	return delayReport{state: state, delay: readDuration(), otherRoundTrip: readDuration(), sendTime: readDuration(), echoTime: readDuration()}
}

// peerDelay is what a node knows about the delay of a peer and of the link to it. It is zero while the peer is down.
type peerDelay struct {
	// reported arrived at reportTime, which is 0 before the first report.
	reported   delayReport
	reportTime time.Duration
	roundTrip  delaySeries
	// input has the times for which the batches of the peer have waited, according to inputMeter.
	input      delaySeries
	inputMeter queueDelayMeter
	// lowestRoundTrips are those of the current and the last propagationWindow, or 0.
	lowestRoundTrips [2]time.Duration
	// otherRoundTrip is that of this node's reports to the peer.
	otherRoundTrip time.Duration
}

func (d *peerDelay) recordReport(report delayReport, sentMillis int64, now time.Duration) {
	d.input.addSample(max(d.inputMeter.measure(sentMillis, now), 0))
	d.reported, d.reportTime = report, now
	// The echo of an earlier process can lie in the future.
	if roundTrip := max(now-report.echoTime, time.Microsecond); report.echoTime != 0 && report.echoTime <= now {
		d.roundTrip.addSample(roundTrip)
		d.lowestRoundTrips[0] = selectLowest(d.lowestRoundTrips[0], roundTrip)
	}
}

// selectLowest returns the lower of two durations, of which 0 is unknown.
func selectLowest(left, right time.Duration) time.Duration {
	if left == 0 || right == 0 {
		return max(left, right)
	}
	return min(left, right)
}

// estimateLocalShare returns this node's part of the round trip. Round trips are sums of two nodes' parts, so those
// to third nodes show by how much the two parts differ.
func (d *peerDelay) estimateLocalShare() time.Duration {
	if d.otherRoundTrip == 0 || d.reported.otherRoundTrip == 0 {
		return d.roundTrip.median / 2
	}
	return max(d.roundTrip.median+d.otherRoundTrip-d.reported.otherRoundTrip, 0) / 2
}

// delayMeter measures the delay of this node.
type delayMeter struct {
	// sendsReports is set once the cluster version has base.FeatureRelief.
	sendsReports bool
	syncs        delaySeries
	// networkDelay is the part of the delay that round trips show. shares has its estimates at the last ticks.
	shares               [sustainedTickCount]time.Duration
	networkDelay         time.Duration
	propagationStartTime time.Duration
	// pauses has the times by which the ticks were late.
	pauses delaySeries
	// peakDelay is what the node reports: the decaying maximum of its delay, of single pauses and of single syncs. So a
	// node learns of a problem that it shares with its peers before that has raised its own getDelay, and a peer
	// that is overloaded too never looks fast by chance.
	peakDelay time.Duration
}

// getPauseDelay returns an eighth of the last two pauses, or the shorter one if that is less. A node that gets almost no
// CPU time reads too few batches for its round trips to show that soon.
func (m *delayMeter) getPauseDelay() time.Duration {
	latest, previous := m.pauses.means[0], m.pauses.means[1]
	return min((latest+previous)/8, latest, previous)
}

func (m *delayMeter) getDelay() time.Duration {
	return max(max(m.networkDelay, m.pauses.median)+m.syncs.median, m.getPauseDelay())
}

// endWindow runs at each tick. That tick is late by pause.
func (m *delayMeter) endWindow(peers []*peer, now, pause time.Duration) {
	m.pauses.addSample(pause)
	m.pauses.endWindow()
	m.syncs.endWindow()
	hasPropagationWindowEnded := now-m.propagationStartTime >= propagationWindow
	if hasPropagationWindowEnded {
		m.propagationStartTime = now
	}
	// The fastest peer gives lowest, and the next one secondLowest.
	var lowest, secondLowest time.Duration
	hasFastPeer := false
	for _, p := range peers {
		d := &p.delay
		if overdue := now - d.reportTime - heartbeatInterval - tickInterval; d.reportTime != 0 && overdue > 0 {
			d.roundTrip.addSample(overdue) // A starved node reads nothing, and would keep its last good figures.
		}
		d.roundTrip.endWindow()
		d.input.endWindow()
		if p.isNeeded && d.roundTrip.median != 0 {
			hasFastPeer = hasFastPeer || d.reported.state != reliefSlow
			if lowest != 0 {
				secondLowest = selectLowest(secondLowest, max(lowest, d.roundTrip.median))
			}
			lowest = selectLowest(lowest, d.roundTrip.median)
		}
	}
	var totalShare, peerCount, propagation, input time.Duration
	for _, p := range peers {
		d := &p.delay
		d.otherRoundTrip = lowest
		if p.isNeeded && d.roundTrip.median == lowest {
			d.otherRoundTrip = secondLowest
		}
		// The round trip to a slow peer is mostly that peer's, and varies too much for a good subtraction.
		if p.isNeeded && d.roundTrip.median != 0 && (d.reported.state != reliefSlow || !hasFastPeer) {
			totalShare, peerCount = totalShare+d.estimateLocalShare(), peerCount+1
			input = selectLowest(input, d.input.median+1)
			propagation = selectLowest(propagation, selectLowest(d.lowestRoundTrips[0], d.lowestRoundTrips[1]))
		}
		if hasPropagationWindowEnded {
			d.lowestRoundTrips = [2]time.Duration{0, d.lowestRoundTrips[0]}
			d.inputMeter.endWindow()
		}
	}
	// A leader needs only its fastest peer, so one slow link does not count. Distance counts in full at both of its
	// ends, since neither would commit sooner than the other.
	copy(m.shares[1:], m.shares[:])
	m.shares[0] = min(lowest, max(totalShare/max(peerCount, 1), propagation))
	if !hasFastPeer {
		m.shares[0] = min(m.shares[0], input)
	}
	m.networkDelay = max(min(m.shares[0], 2*input), slices.Min(m.shares[:]))
	m.peakDelay = max(m.peakDelay-m.peakDelay/peakDecayTickCount, m.getDelay(), pause/2, m.networkDelay+m.syncs.means[0])
}

// buildReport returns the report of a batch that is sent to p at now.
func (m *delayMeter) buildReport(p *peer, state reliefState, now time.Duration) delayReport {
	report := delayReport{state: state, delay: m.peakDelay, otherRoundTrip: p.delay.otherRoundTrip, sendTime: now}
	if p.delay.reportTime != 0 {
		report.echoTime = p.delay.reported.sendTime + now - p.delay.reportTime
	}
	return report
}
