package txn

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// admittingCluster puts a pace.AdmissionController before each node. The controllers run on the clock of
// synctest, which a test advances with that of the cluster.
type admittingCluster struct {
	*testCluster
	controllers []*pace.AdmissionController
	clients     []*pace.Client
	// waiting has a function for each transaction without room, which reports whether its wait has ended.
	waiting []func() bool
}

// modelNetwork implements pace.Network. The models have no replication, whose packets coalescing would save.
type modelNetwork func() bool

func (isCongested modelNetwork) IsCongested() bool { return isCongested() }

func (modelNetwork) CoalesceWrites(time.Duration) {}

func newAdmittingCluster(t *testing.T, nodeCount int, network modelNetwork) *admittingCluster {
	c := &admittingCluster{testCluster: newTestCluster(t, 0, nodeCount)}
	for range nodeCount {
		controller := pace.New(pace.Options{}).GetAdmission()
		controller.SetNetwork(network)
		c.controllers, c.clients = append(c.controllers, controller), append(c.clients, controller.NewClient())
	}
	return c
}

// beginAdmitted is begin after the admission, for which it waits as long as a connection does.
func (c *admittingCluster) beginAdmitted(id string, operations []kv.Operation, done func(kv.Reply, error)) {
	home, deadline := c.findNode([]byte(id)), c.now+3*TickInterval
	write, permit := pace.Write{Cost: pace.TransferCost, NodeCount: len(c.nodes)}, new(pace.Permit)
	for _, operation := range operations {
		if leader := c.findNode(operation.Key); leader != home {
			write.AddShard(leader.machine.GetGroup().Shard(), leader.id)
		}
	}
	tryBegin := func() bool {
		switch {
		case c.clients[home.id-1].TryAdmit(permit, &write):
			c.begin(new(testConnection), id, operations, func(reply kv.Reply, err error) {
				permit.Finish(err == nil)
				done(reply, err)
			})
		case c.now >= deadline:
			c.controllers[home.id-1].CountRefusals(1)
			done(kv.Reply{}, pace.ErrOverloaded)
		default:
			return false
		}
		return true
	}
	if !tryBegin() {
		c.waiting = append(c.waiting, tryBegin)
	}
}

func (c *admittingCluster) advanceAdmission(duration time.Duration) {
	time.Sleep(duration)
	c.waiting = slices.DeleteFunc(c.waiting, func(tryBegin func() bool) bool { return tryBegin() })
}

// cappedNetwork delivers a limited number of packets to each node in a tick. As with TCP, a packet that
// finds the queue full stalls its connection until a retransmission.
type cappedNetwork struct {
	*admittingCluster
	lossTime  time.Duration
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
	network := &cappedNetwork{retries: map[time.Duration][]func(){}}
	network.admittingCluster = newAdmittingCluster(t, nodeCount, func() bool { return network.now-network.lossTime < 5*time.Second })
	network.prefersLinear, network.hasReplicaSets, network.now = true, true, time.Minute
	for _, n := range network.nodes {
		receiver := &cappedReceiver{testNode: n, network: network, stallTimes: map[base.NodeID]time.Duration{}}
		n.isThrottled, n.core = true, NewCore(n.id, receiver, testRetention)
		n.machine.HandleEvents = n.core.HandleEvents
		n.core.setAdmission(network.controllers[n.id-1])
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
			r.stallTimes[packet.from], r.network.lossTime = r.now, r.now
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
	c.beginAdmitted(id, []kv.Operation{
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
			c.advanceAdmission(TickInterval / cappedPacketsPerTick)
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
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func TestKnownIssueResendsKeepAClusterWithLittleSpareCapacityOverloaded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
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
			violation = fmt.Errorf("34 s after a burst, resends are due in %d ticks, and %.1f of %d a tick commit", len(c.retries), rate, normalRate)
		}
		testkit.ExpectFailure(t, violation, "after a burst, resends are due")
	})
}

// A barrier needs a round trip of at most 30 ms to every leader.
func TestKnownIssueBacklogKeepsQueuesTooLongForABarrier(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const maxQueueLength = int(cappedPacketsPerTick * 30 * time.Millisecond / TickInterval)
		c := newCappedNetwork(t, 24)
		c.offerLoad(96, 8*time.Second)
		lateCount := 0
		for range 20 {
			c.offerLoad(96, 200*time.Millisecond)
			if slices.ContainsFunc(c.receivers, func(receiver *cappedReceiver) bool { return len(receiver.queue) > maxQueueLength }) {
				lateCount++
			}
		}
		var violation error
		if lateCount > 10 {
			violation = fmt.Errorf("in %d of 20 attempts, a node had a queue of over 30 ms, expected at most 10", lateCount)
		}
		testkit.ExpectFailure(t, violation, "a queue of over 30 ms")
	})
}

// The coordinator of a snapshot repeats its probes until each round trip takes at most 30 ms.
func TestLastingBacklogDrainsItsQueuesWhenADelayedSnapshotStarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const maxQueueLength = int(cappedPacketsPerTick * 30 * time.Millisecond / TickInterval)
		const normalRate, attemptInterval, probeDuration = 24, 5 * time.Second, 300 * time.Millisecond
		c := newCappedNetwork(t, 24)
		c.offerLoad(4*normalRate, 4*time.Second) // A drain needs 3 s of refusals.
		for attempt := range 3 {
			c.offerLoad(4*normalRate, attemptInterval-probeDuration)
			committedCount := c.committedCount
			for _, controller := range c.controllers {
				controller.DrainNetwork()
			}
			c.offerLoad(4*normalRate, probeDuration)
			if rate := float64(committedCount+c.committedCount) / float64(attemptInterval/TickInterval); rate < 0.6*normalRate {
				t.Errorf("before attempt %d: %.1f commits a tick, expected at least %.1f", attempt, rate, 0.6*normalRate)
			}
			for _, receiver := range c.receivers {
				if length := len(receiver.queue); length > maxQueueLength {
					t.Errorf("attempt %d: node %d has a queue of %d packets, expected at most %d", attempt, receiver.id, length, maxQueueLength)
				}
			}
		}
	})
}

func TestShardThatAllNodesOverloadKeepsCommittingAndRecovers(t *testing.T) {
	t.Parallel()
	t.Run("100 nodes", func(t *testing.T) { overloadOneShard(t, 100, 40) })
	// Each node sends the shard only 12.5 transfers a second.
	t.Run("400 nodes", func(t *testing.T) { overloadOneShard(t, 400, 100) })
}

func overloadOneShard(t *testing.T, nodeCount, transfersPerTick int) {
	synctest.Test(t, func(t *testing.T) {
		// A transfer takes two messages: the write and its release.
		normalCapacity, reducedCapacity := 3*transfersPerTick, transfersPerTick*5/4
		c := newAdmittingCluster(t, nodeCount, func() bool { return false })
		hot := c.findNode([]byte("hot"))
		hot.isThrottled, c.prefersLinear = true, true
		var sentCount, committedCount, unknownCount int
		offerLoad := func(capacity int, duration time.Duration) (tickCount int) {
			committedCount, unknownCount, tickCount = 0, 0, int(duration/TickInterval)
			for range tickCount {
				for range transfersPerTick {
					sentCount++
					c.beginAdmitted(strconv.Itoa(sentCount), []kv.Operation{{Code: kv.CodeIncrement, Key: []byte("hot"), Integer: 1}}, func(_ kv.Reply, err error) {
						if err == nil {
							committedCount++
						} else if errors.Is(err, multiraft.ErrUnknown) {
							unknownCount++
						}
					})
				}
				hot.receiveMessages(capacity)
				c.runFor(TickInterval)
				c.advanceAdmission(TickInterval)
			}
			return tickCount
		}
		offerLoad(normalCapacity, 5*time.Second)
		tickCount := offerLoad(reducedCapacity, 10*time.Second)
		if expected := tickCount * reducedCapacity / 2 * 85 / 100; committedCount < expected || unknownCount > 0 {
			t.Errorf("overload: %d OK and %d UNKNOWN, expected at least %d and none", committedCount, unknownCount, expected)
		}
		t.Logf("overload: %d OK, of at most %d", committedCount, tickCount*reducedCapacity/2)
		offerLoad(normalCapacity, 2*time.Second)
		tickCount = offerLoad(normalCapacity, 2*time.Second)
		if expected := tickCount * transfersPerTick * 95 / 100; committedCount < expected {
			t.Errorf("2 s after the overload: %d OK, expected at least %d", committedCount, expected)
		}
	})
}
