package barrier

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	linkDelay = time.Millisecond
	// lastIndex is the end of every log.
	lastIndex = 7
)

type testEvent struct {
	time time.Duration
	run  func()
}

// testCluster runs one coordinator, on server 1, against scripted servers and a scripted network.
type testCluster struct {
	t            *testing.T
	now          time.Duration
	events       []testEvent
	servers      []*testServer
	highestTerms map[base.ShardID]uint64
	memberships  map[base.ShardID]Membership
	peers        map[base.NodeID][]base.NodeID
	plan         Plan
	coordinator  *Coordinator
	timerTime    time.Duration
	// intercept returns the extra delay of a message, or Never to drop it.
	intercept func(from base.NodeID, send Send) time.Duration
	// tagDelay does the same for a Raft batch.
	tagDelay func(from, to base.NodeID) time.Duration
	// lacksGateTimers leaves the end of each hold to the Node.
	lacksGateTimers bool
	// sent records every message.
	sent []Send
}

// newTestCluster returns a cluster in which server i leads shard i, and is its only replica.
func newTestCluster(t *testing.T, serverCount int) *testCluster {
	c := &testCluster{t: t, highestTerms: map[base.ShardID]uint64{}, memberships: map[base.ShardID]Membership{}, peers: map[base.NodeID][]base.NodeID{},
		tagDelay: func(_, _ base.NodeID) time.Duration { return 0 }, plan: Plan{
			Attempt: AttemptID{Term: 1, Coordinator: 1, IsLegacy: strings.Contains(t.Name(), "/legacy")}, Generation: 1, ShardCount: serverCount,
			HoldTimeout: DefaultHoldTimeout, ExportTimeout: time.Minute, MaxFlatFanOut: 4,
		}}
	for index := 1; index <= serverCount; index++ {
		id, shard := base.NodeID(index), base.ShardID(index)
		c.servers = append(c.servers, &testServer{cluster: c, id: id, terms: map[base.ShardID]uint64{shard: 1}, seenSequences: LogSequences{}, appliedIndex: lastIndex})
		c.getServer(id).start()
		c.highestTerms[shard] = 1
		c.plan.Candidates, c.plan.KnownLeaders = append(c.plan.Candidates, id), append(c.plan.KnownLeaders, id)
	}
	return c
}

// newReplicatedCluster also gives shard i a follower on each of the next replicaCount-1 servers.
func newReplicatedCluster(t *testing.T, serverCount, replicaCount int) *testCluster {
	c := newTestCluster(t, serverCount)
	for index := range serverCount {
		var nodes []base.NodeID
		for offset := range replicaCount {
			nodes = append(nodes, base.NodeID((index+offset)%serverCount+1))
		}
		c.setVoters(base.ShardID(index+1), nodes, nil)
	}
	return c
}

func (c *testCluster) setVoters(shard base.ShardID, nodes, outgoingNodes []base.NodeID) {
	var membership Membership
	for setIndex, set := range [][]base.NodeID{nodes, outgoingNodes} {
		for _, node := range set {
			membership.VoterSets[setIndex] = append(membership.VoterSets[setIndex], base.NewReplicaID(1, node))
			for _, peer := range slices.Concat(nodes, outgoingNodes) {
				if peer != node && !slices.Contains(c.peers[node], peer) {
					c.peers[node] = append(c.peers[node], peer)
				}
			}
		}
	}
	c.memberships[shard] = membership
}

// runBothProtocols runs test with stand-ins, and again in a subtest whose clusters make legacy attempts.
func runBothProtocols(t *testing.T, test func(*testing.T)) {
	t.Run("stand-ins", test)
	t.Run("legacy", test)
}

func (c *testCluster) getServer(id base.NodeID) *testServer { return c.servers[id-1] }

// electLeader makes a server the leader of shard in a new term. The old leader does not learn of it.
func (c *testCluster) electLeader(id base.NodeID, shard base.ShardID, hasAppliedOwnTerm bool) {
	server := c.getServer(id)
	c.highestTerms[shard]++
	if hasAppliedOwnTerm {
		server.terms[shard] = c.highestTerms[shard]
	}
	server.openGate()
}

func (c *testCluster) freeze(id base.NodeID, duration time.Duration) {
	c.getServer(id).frozenUntil = c.now + duration
}

// onFirst runs action when the first message of the given kind is sent to the node.
func (c *testCluster) onFirst(kind Kind, to base.NodeID, action func()) {
	c.intercept = func(_ base.NodeID, send Send) time.Duration {
		if send.Message.Kind == kind && send.To == to && action != nil {
			action()
			action = nil
		}
		return 0
	}
}

func (c *testCluster) schedule(delay time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(c.events, c.now+delay+1, func(event testEvent, time time.Duration) int { return int(event.time - time) })
	c.events = slices.Insert(c.events, index, testEvent{c.now + delay, run})
}

// runOn runs an event on a server after delay, or later if the server is frozen by then.
func (c *testCluster) runOn(server *testServer, delay time.Duration, run func()) {
	c.schedule(delay, func() {
		if c.now < server.frozenUntil {
			c.runOn(server, server.frozenUntil-c.now, run)
		} else {
			run()
		}
	})
}

func (c *testCluster) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[0].time <= end {
		event := c.events[0]
		c.events, c.now = c.events[1:], event.time
		event.run()
	}
	c.now = end
}

func (c *testCluster) send(from base.NodeID, send Send) {
	c.sent = append(c.sent, send)
	delay := time.Duration(0)
	if c.intercept != nil {
		delay = c.intercept(from, send)
		if delay == Never {
			return
		}
	}
	if from != send.To {
		delay += linkDelay
	}
	c.deliver(from, send, delay)
}

func (c *testCluster) deliver(from base.NodeID, send Send, delay time.Duration) {
	message, err := DecodeMessage(send.Message.Encode())
	if err != nil {
		c.t.Fatalf("decode %+v: %v", send.Message, err)
	}
	server := c.getServer(send.To)
	c.runOn(server, delay, func() {
		if message.IsForCoordinator(send.To) {
			c.executeSends(c.coordinator.Receive(c.now, message))
		} else {
			server.handle(func(now time.Duration) []Action { return server.node.Receive(now, from, message) })
		}
	})
}

func (c *testCluster) executeSends(sends []Send) {
	for _, send := range sends {
		c.send(1, send)
	}
	if coordinator, deadline := c.coordinator, c.coordinator.GetDeadline(); deadline != Never && (deadline != c.timerTime || deadline <= c.now) {
		c.timerTime = deadline
		c.runOn(c.servers[0], max(deadline-c.now, 0), func() {
			if coordinator == c.coordinator {
				c.executeSends(coordinator.Tick(c.now))
			}
		})
	}
}

func (c *testCluster) startAttempt() {
	c.plan.Attempt.Number++
	var sends []Send
	c.coordinator, sends = NewCoordinator(c.now, c.plan)
	c.executeSends(sends)
}

// runAttempt runs an attempt to its end, and checks that every server has released everything
// once the leases have expired.
func (c *testCluster) runAttempt() *Status {
	c.t.Helper()
	startTime := c.now
	c.startAttempt()
	c.runFor(2 * time.Minute)
	maxHold := DefaultHoldTimeout
	if c.coordinator.slowestRoundTrip > DefaultHoldTimeout/4 || len(c.coordinator.awaitedLeaders) > 0 {
		maxHold = 2 * DefaultHoldTimeout
	}
	if !c.coordinator.IsDone() {
		c.t.Fatalf("the attempt is still in %s", c.coordinator.GetStatus().GetPhase())
	}
	for _, server := range c.servers {
		if server.isPinned || server.isSuspended || server.node.GetDeadline() != Never {
			c.t.Errorf("server %d: pinned = %v, suspended = %v, deadline = %v, expected an idle server", server.id, server.isPinned, server.isSuspended, server.node.GetDeadline())
		}
		if server.hasStatePin {
			c.t.Errorf("server %d has a state pin, expected none", server.id)
		}
		for _, hold := range server.holds {
			if duration := hold.endTime - max(hold.startTime, min(server.frozenUntil, hold.endTime)); duration > maxHold && hold.startTime >= startTime {
				c.t.Errorf("server %d held writes for %v while it ran, expected at most %v", server.id, duration, maxHold)
			}
		}
	}
	return c.coordinator.GetStatus()
}

func (c *testCluster) expectSuccess() *Status {
	c.t.Helper()
	status := c.runAttempt()
	if status.Failure != nil {
		c.t.Fatalf("the attempt failed in %s: %v", status.GetPhase(), status.Failure)
	}
	for index, piece := range c.coordinator.ListPieces() {
		if int(piece.Shard) != index+1 || status.PieceCount != c.plan.ShardCount {
			c.t.Fatalf("piece %d of %d is of shard %d, expected one piece for each of %d shards", index, status.PieceCount, piece.Shard, c.plan.ShardCount)
		}
	}
	return status
}

func (c *testCluster) expectFailure(phase Phase, cause Cause, node base.NodeID) {
	c.t.Helper()
	status := c.runAttempt()
	if status.Failure == nil {
		c.t.Fatalf("the attempt succeeded, expected cause %s on node %d", cause, node)
	}
	if status.GetPhase() != phase || status.Failure.Cause != cause || status.Failure.Node != node {
		c.t.Fatalf("failure = %s in %s (%v), expected %s in %s on node %d", status.Failure.Cause, status.GetPhase(), status.Failure, cause, phase, node)
	}
}

func (c *testCluster) countHolds() (count int) {
	for _, server := range c.servers {
		count += len(server.holds)
	}
	return count
}
