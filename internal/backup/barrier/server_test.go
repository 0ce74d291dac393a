package barrier

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// testServer is a Node and a model of the server around it. It implements Server.
type testServer struct {
	cluster  *testCluster
	id       base.NodeID
	node     *Node
	executor *Executor
	// terms has the term of each shard that the server believes it serves.
	terms map[base.ShardID]uint64
	// sequence is its log sequence, and seenSequences has those of its peers.
	sequence      uint64
	seenSequences LogSequences
	appliedIndex  uint64
	// holds has each closing of the gate. The last one has no end while the gate is closed.
	holds                 []pastHold
	isPinned, isSuspended bool
	tag                   *Tag
	frozenUntil           time.Duration
	timerTime             time.Duration
	// onPin, unless nil, runs within the pin and gives its error.
	onPin     func() error
	gateError error
	// earliestTime is that of the last CloseAndPin.
	earliestTime  time.Duration
	hasStaleReads bool
	// export replaces the default export, which succeeds at once.
	export func(Export)
	// The sum of a server is its id. It takes sumDelay, and needs the state pins of all members.
	sumDelay    time.Duration
	hasStatePin bool
}

// start begins a new process, which has a higher log sequence.
func (s *testServer) start() {
	s.openGate()
	s.sequence++
	s.node, s.tag, s.isPinned, s.hasStatePin, s.isSuspended = NewNode(s.id, s.sequence), nil, false, false, false
	s.executor = NewExecutor(s.node, s)
}

func (s *testServer) handle(event func(now time.Duration) []Action) {
	s.executor.Handle(event)
	if now, deadline := s.GetMonotonicTime(), s.node.GetDeadline(); deadline != Never && (deadline != s.timerTime || deadline <= now) {
		s.timerTime = deadline
		s.cluster.runOn(s, max(deadline-now, 0), func() { s.handle(s.node.Tick) })
	}
}

// getClockOffset is 0 on the coordinator.
func (s *testServer) getClockOffset() time.Duration { return time.Duration(s.id-1) * time.Hour }

func (s *testServer) isGateClosed() bool {
	return len(s.holds) > 0 && s.holds[len(s.holds)-1].endTime == Never
}

func (s *testServer) openGate() {
	if s.isGateClosed() {
		s.holds[len(s.holds)-1].endTime = s.cluster.now
	}
}

// sendBatch delivers a Raft batch with the present tag and sequence.
func (s *testServer) sendBatch(to *testServer) {
	c, tag, sequence := s.cluster, s.tag, s.sequence
	delay := c.tagDelay(s.id, to.id)
	if delay == Never {
		return
	}
	c.runOn(to, linkDelay+delay, func() {
		if tag != nil {
			decoded, err := DecodeTags(tag.AppendTo(nil))
			if err != nil {
				c.t.Fatalf("decode %+v: %v", tag, err)
			}
			to.handle(func(now time.Duration) []Action { return to.node.ReceiveTag(now, decoded[0]) })
		}
		to.seenSequences[s.id] = max(to.seenSequences[s.id], sequence)
	})
}

type testHold struct {
	server *testServer
	count  int
}

func (h testHold) IsUnbroken() bool { return len(h.server.holds) == h.count && h.server.isGateClosed() }

func (h testHold) Release() {
	if h.IsUnbroken() {
		h.server.openGate()
	}
}

func (s *testServer) CloseGate(action CloseAndPin) (Hold, error) {
	if s.gateError != nil {
		return nil, s.gateError
	}
	s.earliestTime = action.EarliestTime - s.getClockOffset()
	s.holds = append(s.holds, pastHold{s.cluster.now, Never})
	hold := testHold{s, len(s.holds)}
	if !s.cluster.lacksGateTimers {
		s.cluster.runOn(s, action.Timeout, func() { s.cluster.runOn(s, action.GracePeriod, hold.Release) })
	}
	return hold, nil
}

func (s *testServer) GetMonotonicTime() time.Duration    { return s.cluster.now + s.getClockOffset() }
func (s *testServer) SendMessage(send Send)              { s.cluster.send(s.id, send) }
func (s *testServer) SuspendChanges(time.Duration)       { s.isSuspended = true }
func (s *testServer) ResumeChanges()                     { s.isSuspended = false }
func (s *testServer) GetPinnedIndex(base.GroupID) uint64 { return s.appliedIndex }
func (s *testServer) GetLastIndex(base.GroupID) uint64   { return lastIndex }
func (s *testServer) ReleasePin()                        { s.isPinned = false }
func (s *testServer) ReleaseStatePin()                   { s.hasStatePin = false }

func (s *testServer) ListGroups() ([]base.GroupID, error) {
	return ListGroups(1, s.ListServedShards(1)), nil
}

func (s *testServer) ListServedShards(base.Generation) (leaderships []Leadership) {
	for _, shard := range slices.Sorted(maps.Keys(s.terms)) {
		leaderships = append(leaderships, Leadership{Shard: shard, Term: s.terms[shard], Membership: s.cluster.memberships[shard]})
	}
	return leaderships
}

func (s *testServer) PinShards(action Pin) error {
	s.isPinned, s.hasStatePin = action.Attempt.Checksum != ChecksumOnly, action.Attempt.Checksum != ChecksumNone
	if s.onPin != nil {
		return s.onPin()
	}
	return nil
}

func (s *testServer) SetTag(tag *Tag) LogSequences {
	s.tag = tag
	for _, peer := range s.cluster.peers[s.id] {
		if tag != nil {
			s.sendBatch(s.cluster.getServer(peer))
		}
	}
	sequences := maps.Clone(s.seenSequences)
	sequences[s.id] = s.sequence
	return sequences
}

func (s *testServer) StartValidation(action Validate) {
	s.cluster.runOn(s, 2*linkDelay, func() {
		result := Validation{Errors: map[base.ShardID]error{}, DoReadsAgree: action.ChecksReads && !s.hasStaleReads}
		for _, leadership := range action.Leaderships {
			if leadership.Term != s.cluster.highestTerms[leadership.Shard] {
				result.Errors[leadership.Shard] = errors.New("a quorum has a higher term")
			}
		}
		s.handle(func(now time.Duration) []Action { return s.node.OnValidated(now, action.Attempt, result) })
	})
}

func (s *testServer) StartExport(action Export) {
	s.cluster.schedule(0, func() {
		if s.export != nil {
			s.export(action)
		} else {
			s.finishExport(action.Attempt, action.Leaderships)
		}
	})
}

func (s *testServer) finishExport(attempt AttemptID, leaderships []Leadership) {
	s.handle(func(now time.Duration) []Action {
		for _, leadership := range leaderships {
			s.node.OnExportProgress(now, attempt, Progress{100, 100}, []Piece{{Shard: leadership.Shard, Term: leadership.Term, Descriptor: []byte{byte(s.id)}}})
		}
		return s.node.OnExportFinished(now, attempt, "", nil)
	})
}

func (s *testServer) StartSum(action ComputeSum) {
	c := s.cluster
	if len(action.Leaders) != c.plan.ShardCount {
		c.t.Errorf("leaders = %v, expected one for each of %d shards", action.Leaders, c.plan.ShardCount)
	}
	c.runOn(s, s.sumDelay, func() {
		if !slices.ContainsFunc(action.Leaders, func(leader base.NodeID) bool { return !c.getServer(leader).hasStatePin }) {
			s.handle(func(now time.Duration) []Action {
				return s.node.OnSumComputed(now, action.Attempt, record.Checksum(s.id))
			})
		}
	})
}
