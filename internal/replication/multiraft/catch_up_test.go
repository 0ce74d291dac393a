package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// outage is a cluster with production-size queues, in which node 1 takes a write each millisecond.
type outage struct {
	*scriptedCluster
	leader                 *scriptedNode
	groupCount, writeBytes int
	// maxLatency is that of the slowest write so far.
	maxLatency time.Duration
}

// runOutage returns at the moment when node 3 is reconnected after duration.
func runOutage(t *testing.T, groupCount, writeBytes, linkBytesPerSecond int, duration time.Duration) *outage {
	c := newScriptedCluster(t, base.ShardID(groupCount))
	for _, n := range c.nodes {
		n.QueueBytes, n.RetainedLogBytes = 64<<20, 1<<30
	}
	o := &outage{scriptedCluster: c, leader: c.nodes[0], groupCount: groupCount, writeBytes: writeBytes}
	o.leader.linkBytesPerSecond, c.isCut = linkBytesPerSecond, isolateNode(3)
	o.writeFor(duration)
	c.isCut = nil
	return o
}

func (o *outage) writeUntil(timeout time.Duration, description string, isDone func() bool) {
	o.t.Helper()
	o.runUntil(timeout, description, func() bool {
		startTime := o.now
		proposal := &Proposal{Group: testGroup + base.GroupID(int(o.now.Milliseconds())%o.groupCount), Command: make([]byte, o.writeBytes)}
		proposal.Done = CompleterFunc(func() {
			must(o.t, proposal.Err)
			o.maxLatency = max(o.maxLatency, o.now-startTime)
		})
		o.leader.Propose(proposal)
		return isDone()
	})
}

func (o *outage) writeFor(duration time.Duration) {
	endTime := o.now + duration
	o.writeUntil(duration, "the end of the writes", func() bool { return o.now >= endTime })
}

func (o *outage) isCaughtUp() bool {
	return !slices.ContainsFunc(o.leader.ordered, func(r *replica) bool { return len(r.lag.listLaggingVoters())+len(r.catchUp.streams) > 0 })
}

func TestCatchUpLeavesTheLinkToLiveWrites(t *testing.T) {
	const writeBytes, liveBytesPerSecond, missedBytes = 1000, 2_100_000, 5_000_000
	for _, test := range []struct{ groupCount, linkBytesPerSecond int }{{1, 6_250_000}, {30, 6_250_000}, {30, 3_000_000}, {30, 125_000_000}} {
		o := runOutage(t, test.groupCount, writeBytes, test.linkBytesPerSecond, 5*time.Second)
		startTime, startBytes := o.now, o.leader.sentBytes
		idealDuration := missedBytes * time.Second / time.Duration(test.linkBytesPerSecond-liveBytesPerSecond)
		o.writeUntil(idealDuration*3/2+time.Second, "node 3 to catch up", o.isCaughtUp)
		duration := o.now - startTime
		o.writeFor(time.Second)
		excessBytes := o.leader.sentBytes - startBytes - missedBytes - int((o.now-startTime).Seconds()*liveBytesPerSecond)
		t.Logf("%+v: caught up in %v (ideal %v), slowest write %v", test, duration, idealDuration, o.maxLatency)
		if o.maxLatency > 3*targetQueueDelay || excessBytes > missedBytes/10 || o.leader.fetchedBytes != 0 {
			t.Errorf("%+v: slowest write = %v, repeated bytes = %d, held bytes = %d; expected at most %v, %d and 0",
				test, o.maxLatency, excessBytes, o.leader.fetchedBytes, 3*targetQueueDelay, missedBytes/10)
		}
	}
}

// addQueueDelay lets the window of node 3 measure an idle path, and then delays all batches to that node.
func (o *outage) addQueueDelay(delay time.Duration) {
	o.writeUntil(time.Second, "the first chunk", func() bool { return o.leader.getPeer(3).catchUp.minRoundTrip > 0 })
	o.getDelay = func(_, to base.NodeID) time.Duration {
		if to == 3 {
			return delay
		}
		return 0
	}
}

// The delay keeps the window at its minimum, which is less than the live rate, and entries commit during each read.
func TestCatchUpEndsDespiteQueueingDelayAndSlowReads(t *testing.T) {
	o := runOutage(t, 1, 2000, 125_000_000, 2*time.Second)
	o.addQueueDelay(3 * targetQueueDelay)
	readMillis := 0
	o.writeUntil(12*time.Second, "node 3 to catch up", func() bool {
		readMillis = (readMillis + 1) * len(o.leader.fetches)
		o.leader.areFetchesBlocked = readMillis < 3
		return o.isCaughtUp()
	})
}

func TestCatchUpThatAQuorumNeedsIsNotPaced(t *testing.T) {
	o := runOutage(t, 10, 2000, 125_000_000, 2*time.Second)
	o.addQueueDelay(3 * targetQueueDelay)
	o.nodes[1].isDead = true
	o.runFor(2 * time.Millisecond)
	o.leader.ReportPeerDown(2)
	o.writeUntil(300*time.Millisecond, "node 3 to receive all entries", func() bool {
		return !slices.ContainsFunc(o.leader.ordered, func(r *replica) bool { return len(r.catchUp.streams) > 0 })
	})
}

func TestReconnectedNodeLeadsOnlyOnceAllItsGroupsAreCurrent(t *testing.T) {
	c := newScriptedCluster(t, 2)
	leader, returning := c.nodes[0], c.nodes[2]
	c.isCut = isolateNode(3)
	c.runFor(rebuildStartWindow)
	c.mustWrite(leader, testGroup+1, scriptedQueueBytes/3)
	leader.SetTarget(testGroup, Target{Voters: listTestVoters(1, 2, 3), Leader: 3})
	c.isCut, returning.blockedGroup = nil, testGroup+1
	c.runFor(5 * time.Second)
	if status := leader.statuses[testGroup]; status.Leader != 1 {
		t.Fatalf("status = %+v, expected node 1 to lead while node 3 lags in the other group", status)
	}
	returning.blockedGroup = 0
	c.runUntil(3*maxRebuildPause, "the preferred node to lead", func() bool { return leader.statuses[testGroup].Leader == 3 })
}
