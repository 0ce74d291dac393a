package txn

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// cappedNetwork delivers a limited number of packets to each node in a tick. As with TCP, a packet that
// finds the queue full stalls its connection until a retransmission.
type cappedNetwork struct {
	*testCluster
	receivers []*cappedReceiver
	// retries holds the resends of the clients, by the time at which they are due.
	retries                   map[time.Duration][]func()
	sentCount, committedCount int
	// countsClientPackets lets requests, which share packets, take up to a quarter of a node's capacity.
	countsClientPackets bool
}

type cappedReceiver struct {
	*testNode
	network           *cappedNetwork
	queue             []queuedPacket
	clientPacketCount int
	// stallTimes holds the time of the last loss of each sender.
	stallTimes map[base.NodeID]time.Duration
}

const (
	cappedPacketsPerTick, cappedQueueLength = 8, 28
	retransmissionTimeout                   = 200 * time.Millisecond
)

func newCappedNetwork(t *testing.T, nodeCount int) *cappedNetwork {
	network := &cappedNetwork{testCluster: newTestCluster(t, 0, nodeCount), retries: map[time.Duration][]func(){}}
	network.prefersLinear, network.hasReplicaSets, network.now = true, true, time.Minute
	for _, n := range network.nodes {
		receiver := &cappedReceiver{testNode: n, network: network, stallTimes: map[base.NodeID]time.Duration{}}
		n.isThrottled, n.core = true, NewCore(n.id, receiver, testRetention)
		n.machine.HandleEvents = n.core.HandleEvents
		network.receivers = append(network.receivers, receiver)
	}
	return network
}

func (r *cappedReceiver) isStalled(from base.NodeID) bool {
	return r.now-r.stallTimes[from] < retransmissionTimeout
}

func (r *cappedReceiver) IsSuspected(node base.NodeID) bool {
	return r.network.receivers[node-1].isStalled(r.id)
}

func (r *cappedReceiver) receivePacket() {
	var stalled []queuedPacket
	for _, packet := range r.inbox {
		if len(r.queue) == cappedQueueLength && !r.isStalled(packet.from) {
			r.stallTimes[packet.from] = r.now
		}
		if r.isStalled(packet.from) {
			stalled = append(stalled, packet)
		} else {
			r.queue = append(r.queue, packet)
		}
	}
	r.inbox = stalled
	if r.clientPacketCount > 0 {
		r.clientPacketCount--
	} else if len(r.queue) > 0 {
		r.mustSucceed(r.core.Receive(r.queue[0].from, r.queue[0].data))
		r.queue = r.queue[1:]
		r.core.Flush()
	}
}

// sendTransfer resends as docs/clients.md recommends, until deadline.
func (c *cappedNetwork) sendTransfer(id string, backoff, deadline time.Duration) {
	if home := c.receivers[c.findNode([]byte(id)).id-1]; c.countsClientPackets {
		home.clientPacketCount = min(home.clientPacketCount+1, cappedPacketsPerTick/4)
	}
	c.begin(new(testConnection), id, []kv.Operation{
		{Code: kv.CodeIncrement, Key: []byte("debit" + id), Integer: -1}, {Code: kv.CodeIncrement, Key: []byte(id + "credit"), Integer: 1},
	}, func(_ kv.Reply, err error) {
		if err == nil {
			c.committedCount++
		} else if c.now < deadline {
			dueTime := c.now + (backoff/2 + time.Duration(c.random.Int64N(int64(backoff)))).Truncate(TickInterval)
			c.retries[dueTime] = append(c.retries[dueTime], func() { c.sendTransfer(id, min(2*backoff, time.Second), deadline) })
		}
	})
}

// offerLoad returns the number of commits for each tick.
func (c *cappedNetwork) offerLoad(transfersPerTick int, duration time.Duration) float64 {
	c.committedCount = 0
	for range duration / TickInterval {
		for range transfersPerTick {
			c.sentCount++
			c.sendTransfer(strconv.Itoa(c.sentCount), 50*time.Millisecond, c.now+10*time.Second)
		}
		for _, resend := range c.retries[c.now] {
			resend()
		}
		delete(c.retries, c.now)
		for range cappedPacketsPerTick {
			for _, receiver := range c.receivers {
				receiver.receivePacket()
			}
			c.runRound()
		}
		c.tick()
	}
	return float64(c.committedCount) / float64(duration/TickInterval)
}

func TestPacketLimitedClusterCommitsDuringABurstAndRecovers(t *testing.T) {
	t.Parallel()
	const normalRate = 24
	c := newCappedNetwork(t, 24)
	for _, step := range []struct {
		name        string
		rate        int
		duration    time.Duration
		minFraction float64
	}{
		{"before the burst", normalRate, 2 * time.Second, 0.95},
		{"in the burst", 4 * normalRate, 10 * time.Second, 0.6},
		{"with a backlog", normalRate, 20 * time.Second, 1},
		{"after the backlog", normalRate, 10 * time.Second, 0.99},
	} {
		rate := c.offerLoad(step.rate, step.duration)
		t.Logf("%s: %.1f commits a tick", step.name, rate)
		if rate < step.minFraction*normalRate {
			t.Fatalf("%s: %.1f commits a tick, expected at least %.1f", step.name, rate, step.minFraction*normalRate)
		}
	}
	if len(c.retries) > 10 {
		t.Errorf("resends are due in %d ticks 30 s after the burst, expected at most 10", len(c.retries))
	}
}

func TestKnownIssueResendsKeepAClusterWithLittleSpareCapacityOverloaded(t *testing.T) {
	t.Parallel()
	const normalRate = 24
	c := newCappedNetwork(t, 24)
	c.countsClientPackets = true
	if rate := c.offerLoad(normalRate, 10*time.Second); rate < 0.99*normalRate {
		t.Fatalf("before the burst: %.1f commits a tick, expected %d", rate, normalRate)
	}
	c.offerLoad(2*normalRate, 4*time.Second)
	c.offerLoad(normalRate, 30*time.Second)
	var violation error
	if rate := c.offerLoad(normalRate, 4*time.Second); len(c.retries) > 10 {
		violation = fmt.Errorf("34 s after a burst, transfers are still refused, and %.1f of %d a tick commit", rate, normalRate)
	}
	testkit.ExpectFailure(t, violation)
}

func TestRepeatedFailureOfANodeIsNotCongestion(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	failing := c.findNode([]byte("a"))
	for round := range 3 {
		failing.isSilent = true
		c.credit("{d}failed"+strconv.Itoa(round), "a")
		c.runFor(2 * maxStallDuration)
		failing.isSilent = false
		c.runFor(time.Second)
		c.expectReply(c.credit("{d}"+strconv.Itoa(round), "a"), TickInterval, "OK", nil)
	}
	if c.findNode([]byte("{d}")).core.coordinator.isCongested {
		t.Error("isCongested = true, expected false")
	}
}

func TestBriefPausesOfOneNodeRefuseNeitherAPipelineNorOtherNodesTransactions(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, pausing := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	c.now = time.Minute
	for round := range 2 {
		pausing.isSilent = true
		c.credit("{d}paused"+strconv.Itoa(round), "a")
		c.runFor(300 * time.Millisecond)
		pausing.isSilent = false
		c.runFor(time.Second)
	}
	control := &home.core.coordinator.congestion
	if len(control.windows) == 0 {
		t.Fatal("no window exists after two pauses")
	}
	var replies []*testReply
	for number := range 100 {
		replies = append(replies, c.credit("{d}"+strconv.Itoa(number), "a"))
	}
	control.refusalTime = c.now
	for _, reply := range append(replies, c.credit("{d}other", "b")) {
		c.expectReply(reply, 0, "OK", nil)
	}
}

// losslessNode is a node whose network neither loses nor queues packets.
type losslessNode struct{ *testNode }

func (losslessNode) IsNetworkCongested(base.NodeID) bool { return false }

func TestBriefPausesOfOneNodeRefuseNothingAfterItResumes(t *testing.T) {
	c := newTestCluster(t, 0, 16)
	home, pausing := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	c.now, home.core = time.Minute, NewCore(home.id, losslessNode{home}, testRetention)
	for round := range 4 {
		pausing.isSilent = true
		c.credit("{d}paused"+strconv.Itoa(round), "a")
		c.runFor(340 * time.Millisecond)
		pausing.isSilent = false
		c.runFor(TickInterval)
		for number := range 100 {
			c.expectReply(c.credit(fmt.Sprint("{d}", round, ":", number), "{a}other"), TickInterval, "OK", nil)
		}
	}
}
