package barrier

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const linkDelay = time.Millisecond

// testServer is a Node and a model of the server around it. Server i initially leads shard i.
type testServer struct {
	id   base.NodeID
	node *Node
	// terms and appliedTerms hold, for each shard that the server believes it leads, its term and
	// the term of the last applied entry.
	terms, appliedTerms map[base.ShardID]uint64
	// The gate is closed while the time is less than gateOpenTime.
	gateCloseTime, gateOpenTime time.Duration
	holdCount                   int
	isPinned, isSuspended       bool
	frozenUntil, pinDelay       time.Duration
	// export replaces the default export, which succeeds at once.
	export func(Export)
	// The sum of a server is its id. It takes sumDelay, and needs the state pins of all members.
	sumDelay    time.Duration
	hasStatePin bool
}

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
	plan         Plan
	coordinator  *Coordinator
	// intercept returns the extra delay of a message, or Never to drop it.
	intercept func(from base.NodeID, send Send) time.Duration
	// sent records every message, with its sender in Origin if that is not set.
	sent []Send
}

func newTestCluster(t *testing.T, serverCount int) *testCluster {
	c := &testCluster{t: t, highestTerms: map[base.ShardID]uint64{}, plan: Plan{
		Attempt: AttemptID{Term: 1, Coordinator: 1}, Generation: 1, ShardCount: serverCount,
		HoldTimeout: DefaultHoldTimeout, ExportTimeout: time.Minute, MaxFlatFanOut: 4,
	}}
	for index := 1; index <= serverCount; index++ {
		id, shard := base.NodeID(index), base.ShardID(index)
		c.servers = append(c.servers, &testServer{id: id, node: NewNode(id, 1),
			terms: map[base.ShardID]uint64{shard: 1}, appliedTerms: map[base.ShardID]uint64{shard: 1}})
		c.highestTerms[shard] = 1
		c.plan.Candidates, c.plan.KnownLeaders = append(c.plan.Candidates, id), append(c.plan.KnownLeaders, id)
	}
	return c
}

func (c *testCluster) getServer(id base.NodeID) *testServer { return c.servers[id-1] }

// electLeader makes a server the leader of shard in a new term. The old leader does not learn of it.
func (c *testCluster) electLeader(id base.NodeID, shard base.ShardID, hasAppliedOwnTerm bool) {
	server := c.getServer(id)
	c.highestTerms[shard]++
	server.terms[shard], server.appliedTerms[shard] = c.highestTerms[shard], c.highestTerms[shard]
	if !hasAppliedOwnTerm {
		server.appliedTerms[shard]--
	}
	server.gateOpenTime = min(server.gateOpenTime, c.now)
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
			c.execute(server, server.node.Receive(c.now, from, message))
		}
	})
}

func (c *testCluster) executeSends(sends []Send) {
	for _, send := range sends {
		c.send(1, send)
	}
	if coordinator, deadline := c.coordinator, c.coordinator.GetDeadline(); deadline != Never && len(sends) > 0 {
		c.runOn(c.servers[0], deadline-c.now, func() { c.executeSends(coordinator.Tick(c.now)) })
	}
}

func (c *testCluster) execute(server *testServer, actions []Action) {
	for _, action := range actions {
		c.executeAction(server, action)
	}
	if node, deadline := server.node, server.node.GetDeadline(); deadline != Never {
		c.runOn(server, max(deadline-c.now, 0), func() {
			if node == server.node && c.now >= node.GetDeadline() {
				c.execute(server, node.Tick(c.now))
			}
		})
	}
}

func (c *testCluster) executeAction(server *testServer, action Action) {
	switch action := action.(type) {
	case Send:
		c.send(server.id, action)
	case SuspendChanges:
		server.isSuspended = true
	case ResumeChanges:
		server.isSuspended = false
	case ListLeaderships:
		var leaderships []Leadership
		for shard, term := range server.terms {
			leaderships = append(leaderships, Leadership{Shard: shard, Term: term})
		}
		c.execute(server, server.node.OnLeadershipsListed(c.now, action.Attempt, leaderships))
	case CloseGate:
		server.gateCloseTime, server.gateOpenTime = c.now, c.now+action.Timeout
		server.holdCount++
		var appliedTerms []uint64
		for _, leadership := range action.Leaderships {
			appliedTerms = append(appliedTerms, server.appliedTerms[leadership.Shard])
		}
		c.execute(server, server.node.OnGateClosed(c.now, action.Attempt, appliedTerms, nil))
	case OpenGate:
		server.gateOpenTime = min(server.gateOpenTime, c.now)
	case Pin:
		// The whole process stalls in the pin, so only the gate's own timer can fire.
		server.isPinned, server.hasStatePin = action.Attempt.Checksum != ChecksumOnly, action.Attempt.Checksum != ChecksumNone
		server.frozenUntil = c.now + server.pinDelay
		c.schedule(max(server.pinDelay-1, 0), func() {
			c.execute(server, server.node.OnPinned(c.now, action.Attempt, c.now < server.gateOpenTime, nil))
		})
	case Validate:
		c.runOn(server, linkDelay, func() {
			var err error
			if slices.ContainsFunc(action.Leaderships, func(leadership Leadership) bool { return leadership.Term != c.highestTerms[leadership.Shard] }) {
				err = errors.New("a quorum has a higher term")
			}
			c.execute(server, server.node.OnValidated(c.now, action.Attempt, err))
		})
	case Export:
		if server.export != nil {
			server.export(action)
		} else {
			c.finishExport(server, action.Attempt, action.Leaderships)
		}
	case ComputeSum:
		c.runOn(server, server.sumDelay, func() { c.finishSum(server, action) })
	case UnpinState:
		server.hasStatePin = false
	case Unpin:
		server.isPinned = false
	}
}

func (c *testCluster) finishExport(server *testServer, attempt AttemptID, leaderships []Leadership) {
	for _, leadership := range leaderships {
		server.node.OnExportProgress(c.now, attempt, Progress{100, 100}, []Piece{{Shard: leadership.Shard, Term: leadership.Term, Descriptor: []byte{byte(server.id)}}})
	}
	c.execute(server, server.node.OnExportFinished(c.now, attempt, "", nil))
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
	c.startAttempt()
	c.runFor(2 * time.Minute)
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
		if duration := server.gateOpenTime - server.gateCloseTime; duration > DefaultHoldTimeout {
			c.t.Errorf("server %d held writes for %v, expected at most %v", server.id, duration, DefaultHoldTimeout)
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
		count += server.holdCount
	}
	return count
}
