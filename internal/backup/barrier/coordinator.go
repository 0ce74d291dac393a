package barrier

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// maxSlowestCount is the number of slow members recorded for each phase.
const maxSlowestCount = 3

// Plan holds the parameters of one attempt.
type Plan struct {
	Attempt    AttemptID
	Generation base.Generation
	ShardCount int
	// Candidates are the nodes that may have replicas. Those at the front are preferred as relays.
	Candidates []base.NodeID
	// KnownLeaders holds the last known leader of shard i+1 at index i. It only serves to name the
	// node at fault, and may be nil.
	KnownLeaders []base.NodeID
	// ListReplicas, unless nil, returns the nodes that probably have a replica of shard. It only serves to find a new leader sooner.
	ListReplicas func(shard base.ShardID) []base.NodeID
	// AfterIndexes holds Leadership.AfterIndex of shard i+1 at index i. It may be nil.
	AfterIndexes []uint64
	// ExportPlan is passed to each member's export. It is opaque to this package.
	ExportPlan    []byte
	HoldTimeout   time.Duration
	ExportTimeout time.Duration
	MaxFlatFanOut int
}

// PhaseTiming describes a phase that has started. The coordinator sees CUT and VALIDATE as one
// round trip, and attributes the median hold, less the duration of ACQUIRE, to CUT.
type PhaseTiming struct {
	Phase     Phase
	StartTime time.Duration
	// Median and P90 are the times of the answers that the phase has waited for. Those of CUT are the members' holds.
	Median, P90 time.Duration
	// Slowest lists the last members to answer, slowest first.
	Slowest []Measurement
}

// summarize takes measurements in ascending order.
func (t *PhaseTiming) summarize(measurements []Measurement) {
	if count := len(measurements); count > 0 {
		t.Median, t.P90 = measurements[count/2].Duration, measurements[count*9/10].Duration
		t.Slowest = slices.Clone(measurements[max(count-maxSlowestCount, 0):])
		slices.Reverse(t.Slowest)
	}
}

// Status is the state of an attempt. Times are those passed to the Coordinator.
type Status struct {
	// Phases ends with the current phase. PhaseCommit means that the pieces cover every shard.
	Phases []PhaseTiming
	// Failure is nil unless the attempt has been aborted.
	Failure *Failure
	// MemberCount counts the nodes that lead shards, and LateLeaderCount those for which followers have stood in.
	MemberCount, LateLeaderCount int
	LongestHold                  Measurement
	PieceCount                   int
	// Checksum is the total of the transaction checksum. It is nil until all members have reported their sums.
	Checksum *record.Checksum
	// Progress is the sum over the members.
	Progress
}

// GetPhase returns the current phase, or the one in which the attempt failed.
func (s *Status) GetPhase() Phase { return s.Phases[len(s.Phases)-1].Phase }

// memberState is what the coordinator knows of one candidate.
type memberState struct {
	node base.NodeID
	// reportRound is the round of the newest report, or 0.
	reportRound uint32
	// incarnation is that of the report, and then that of the pins.
	incarnation uint64
	clockOffset ClockOffset
	// legacyRelay is 0 for a node that the coordinator addresses directly.
	legacyRelay base.NodeID
	// reported has the shards of the newest report in PREPARE, and pinned those of the pins that count.
	reported, pinned                   []Leadership
	needsOwnConfirmation, hasValidated bool

	pieces                               []Piece
	progress                             Progress
	responseTime                         time.Duration
	hasStartedExport, isFinished, hasSum bool
}

// claim is a node's report that it leads a shard.
type claim struct {
	member *memberState
	term   uint64
}

// Coordinator drives one attempt from PREPARE to the coverage check.
type Coordinator struct {
	plan   Plan
	status Status
	// members holds all candidates until EXPORT, and then only those that export.
	members       []*memberState
	membersByNode map[base.NodeID]*memberState
	// Each request is sent on all branches and detours.
	branches, detours []branch
	// legacyRelays has the relay of the silent candidates in round i+1 at index i.
	legacyRelays []base.NodeID
	round        uint32
	deadline     time.Duration
	sends        []Send

	prepareState
	cutState
	// finishTimes has an element for each member that has finished its export.
	finishTimes []Measurement
	// partialTotal is the total of the sumCount members that have reported their sums.
	partialTotal record.Checksum
	sumCount     int
}

// NewCoordinator starts an attempt and returns its first messages.
func NewCoordinator(now time.Duration, plan Plan) (*Coordinator, []Send) {
	c := &Coordinator{plan: plan, membersByNode: map[base.NodeID]*memberState{}}
	for _, node := range plan.Candidates {
		c.membersByNode[node] = &memberState{node: node}
		c.members = append(c.members, c.membersByNode[node])
	}
	c.startPrepare(now)
	return c, c.takeSends()
}

// GetStatus returns the state of the attempt. The result is valid until the next other call.
func (c *Coordinator) GetStatus() *Status { return &c.status }

// IsDone reports whether the attempt has failed or has reached PhaseCommit.
func (c *Coordinator) IsDone() bool {
	return c.status.Failure != nil || c.status.GetPhase() == PhaseCommit
}

// GetDeadline returns when Tick must next be called, or Never.
func (c *Coordinator) GetDeadline() time.Duration {
	if c.IsDone() {
		return Never
	}
	return c.deadline
}

// Tick handles the timer if it has expired.
func (c *Coordinator) Tick(now time.Duration) []Send {
	if now < c.GetDeadline() {
		return nil
	}
	switch c.status.GetPhase() {
	case PhasePrepare:
		c.startRound(now)
	case PhaseAcquire:
		c.endAcquire(now)
	case PhaseCut:
		c.pollValidation(now)
	default:
		c.pollExport(now)
	}
	return c.takeSends()
}

// Receive handles a response or a batch of them. Those of other attempts and of earlier phases change nothing.
func (c *Coordinator) Receive(now time.Duration, message Message) []Send {
	responses := message.Responses
	if message.Attempt.IsLegacy {
		responses = c.translateLegacyResponse(message)
	} else if message.Kind != KindBatch {
		responses = []Message{message}
	}
	for index := range responses {
		if member := c.membersByNode[responses[index].Origin]; member != nil && responses[index].Attempt == c.plan.Attempt && !c.IsDone() {
			c.receiveResponse(now, member, &responses[index])
		}
	}
	return c.takeSends()
}

func (c *Coordinator) receiveResponse(now time.Duration, member *memberState, response *Message) {
	switch phase, kind := c.status.GetPhase(), response.Kind; {
	case phase == PhasePrepare && (kind == KindReport || kind == KindReady):
		c.receiveReadiness(now, member, response)
	case phase == PhaseAcquire && kind == KindHeld:
		c.receiveConfirmation(now, response)
	case phase == PhaseCut && kind == KindValidated:
		c.receivePins(now, member, response)
	case phase == PhaseCut && kind == KindReport:
		c.checkSuccessor(member, response)
	case kind == KindProgress:
		c.receiveProgress(now, member, response)
	case kind != KindRefusal || !c.dependsOn(member):
	case response.IsTimeout:
		c.abortForHoldTimer(now, response.Failure)
	default:
		c.abort(response.Failure)
	}
}

// Abort fails the attempt, unless it is done.
func (c *Coordinator) Abort(failure Failure) []Send {
	if !c.IsDone() {
		c.abort(failure)
	}
	return c.takeSends()
}

func (c *Coordinator) abort(failure Failure) {
	c.status.Failure = &failure
	c.sendRequest(Message{Kind: KindEnd}, nil)
}

func (c *Coordinator) abortForOwnStall(now time.Duration) {
	c.abort(newFailure(c.plan.Attempt.Coordinator, CauseSlowMember, "the coordinator was stalled for %v", (now - c.deadline).Round(time.Millisecond)))
}

func (c *Coordinator) startPhase(now time.Duration, phase Phase) {
	c.status.Phases = append(c.status.Phases, PhaseTiming{Phase: phase, StartTime: now})
}

func (c *Coordinator) getPhaseTiming() *PhaseTiming { return &c.status.Phases[len(c.status.Phases)-1] }

func (c *Coordinator) takeSends() []Send {
	sends := c.sends
	c.sends = nil
	return sends
}
