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
	// Candidates are the nodes that may lead shards. Those at the front are preferred as relays.
	Candidates []base.NodeID
	// KnownLeaders holds the last known leader of shard i+1 at index i. It only serves to name the
	// node at fault, and may be nil.
	KnownLeaders []base.NodeID
	// AfterIndexes holds Leadership.AfterIndex of shard i+1 at index i. It may be nil.
	AfterIndexes []uint64
	// ExportPlan is passed to each member's export. It is opaque to this package.
	ExportPlan    []byte
	HoldTimeout   time.Duration
	ExportTimeout time.Duration
	MaxFlatFanOut int
}

// PhaseTiming describes a phase that has started. The coordinator sees CUT and VALIDATE as one
// round trip, and attributes the longest hold, less the duration of ACQUIRE, to CUT.
type PhaseTiming struct {
	Phase     Phase
	StartTime time.Duration
	// Slowest lists the last members to answer, slowest first.
	Slowest []Measurement
}

// Status is the state of an attempt. Times are those passed to the Coordinator.
type Status struct {
	// Phases ends with the current phase. PhaseCommit means that the pieces cover every shard.
	Phases []PhaseTiming
	// Failure is nil unless the attempt has been aborted.
	Failure     *Failure
	MemberCount int
	LongestHold Measurement
	PieceCount  int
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
	incarnation uint64
	// relay is the root of the branch through which the first report came. It may be node.
	relay base.NodeID
	// leaderships holds the reported shards until the probe, and then the assigned ones.
	leaderships  []Leadership
	pieces       []Piece
	progress     Progress
	responseTime time.Duration
	isFinished   bool
	hasSum       bool
}

// Coordinator drives one attempt from PREPARE to the coverage check.
type Coordinator struct {
	// prepareDelay is the longest wait for a node that did not answer in PREPARE. It affects only PhaseTiming.Slowest.
	prepareDelay Measurement

	plan   Plan
	status Status
	// members holds all candidates until the probe, and then only those that lead shards.
	members       []*memberState
	membersByNode map[base.NodeID]*memberState
	tree          []branch
	round         uint32
	deadline      time.Duration
	confirmations collection
	sends         []Send

	// claims holds the report with the highest term for shard i+1 at index i.
	claims            []claim
	claimedShardCount int
	probeCount        int
	// relays[i] holds the root of each candidate's branch in round i+1 of PREPARE.
	relays []map[base.NodeID]base.NodeID
	// These count the other nodes, members or not, by how fast they answered the first PREPARE.
	timelyReportCount, lateReportCount int
	// probeFailure is a relay's explanation of why the current probe will time out.
	probeFailure *Failure
	clockOffsets clockOffsets
	// slowestRoundTrip is that of the discovery and the probes.
	slowestRoundTrip time.Duration
	// slowBranches holds the indexes in tree of the branches that were blamed for a slow probe.
	slowBranches map[int]bool
	// holdTimeout is plan.HoldTimeout, extended if the probes were slow.
	holdTimeout   time.Duration
	finishedCount int
	// partialTotal is the total of the sumCount members that have reported their sums.
	partialTotal record.Checksum
	sumCount     int
}

// NewCoordinator starts an attempt and returns its first messages.
func NewCoordinator(now time.Duration, plan Plan) (*Coordinator, []Send) {
	c := &Coordinator{plan: plan, membersByNode: map[base.NodeID]*memberState{}, claims: make([]claim, plan.ShardCount),
		clockOffsets: clockOffsets{}, slowBranches: map[int]bool{}}
	for _, node := range plan.Candidates {
		c.membersByNode[node] = &memberState{node: node}
		c.members = append(c.members, c.membersByNode[node])
	}
	c.startPhase(now, PhasePrepare)
	c.sendPrepare(now)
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
		c.handlePrepareTimeout(now)
	case PhaseAcquire:
		c.abortForStraggler(now, "ACQUIRE", c.holdTimeout)
	case PhaseCut:
		c.abortForStraggler(now, "CUT or VALIDATE", validateTimeout)
	default:
		c.pollExport(now)
	}
	return c.takeSends()
}

// Receive handles a response. Those of other attempts and of earlier phases change nothing.
func (c *Coordinator) Receive(now time.Duration, message Message) []Send {
	if message.Attempt != c.plan.Attempt || c.IsDone() {
		return nil
	}
	c.timeFirstReport(now, &message)
	member := c.membersByNode[message.Origin]
	if member == nil {
		return nil
	}
	switch message.Kind {
	case KindReport:
		c.receiveReport(now, member, &message)
	case KindProgress:
		c.receiveProgress(now, member, &message)
	case KindRefusal:
		c.receiveRefusal(now, member, &message)
	default:
		if message.Kind == KindReady {
			c.clockOffsets.observe(now, &message)
		}
		if c.confirmations.add(now, &message) {
			c.finishCollection(now)
		}
	}
	return c.takeSends()
}

// Abort fails the attempt, unless it is done.
func (c *Coordinator) Abort(failure Failure) []Send {
	if !c.IsDone() {
		c.abort(failure)
	}
	return c.takeSends()
}

func (c *Coordinator) finishCollection(now time.Duration) {
	c.recordSlowest(c.confirmations.latencies)
	switch c.confirmations.kind {
	case KindReady:
		c.recordPrepareDelay()
		c.finishProbe(now)
	case KindHeld:
		// This is the instant of the snapshot. The members' own timers decide whether it was in time.
		c.startPhase(now, PhaseCut)
		c.sendToTree(Message{Kind: KindCut}, nil)
		c.startCollection(now, KindValidated, 0, validateTimeout)
	default:
		c.status.LongestHold = c.confirmations.longestHold
		acquire, cut := c.status.Phases[1], &c.status.Phases[2]
		validate := PhaseTiming{Phase: PhaseValidate, Slowest: cut.Slowest,
			StartTime: min(max(acquire.StartTime+c.status.LongestHold.Duration, cut.StartTime), now)}
		cut.Slowest = []Measurement{c.status.LongestHold}
		c.status.Phases = append(c.status.Phases, validate)
		c.startExport(now)
	}
}

func (c *Coordinator) receiveRefusal(now time.Duration, member *memberState, message *Message) {
	switch {
	case message.Round != 0:
		if c.confirmations.kind == KindReady && message.Round == c.round {
			c.probeFailure = &message.Failure
		}
	case !c.dependsOn(member):
	case c.status.GetPhase() == PhaseAcquire && message.Failure.Cause == CauseHoldBroken && now >= c.deadline:
		c.abortForStraggler(now, "ACQUIRE", c.holdTimeout) // This member only waited for the straggler.
	default:
		c.abort(message.Failure)
	}
}

func (c *Coordinator) abortForStraggler(now time.Duration, request string, timeout time.Duration) {
	straggler := c.confirmations.findStraggler(c.plan.Attempt.Coordinator, timeout)
	c.recordSlowest(append(c.confirmations.latencies, Measurement{Node: straggler, Duration: now - c.confirmations.startTime}))
	if now > c.deadline+timeout {
		c.abort(newFailure(c.plan.Attempt.Coordinator, CauseSlowMember, "the coordinator was stalled for %v", (now - c.deadline).Round(time.Millisecond)))
		return
	}
	c.abort(newFailure(straggler, CauseSlowMember, "%s was not confirmed within %v", request, timeout))
}

func (c *Coordinator) abort(failure Failure) {
	c.status.Failure = &failure
	c.sendEnd()
	for _, nodes := range c.tree {
		if nodes[0] != failure.Node {
			continue
		}
		for _, child := range nodes[1:] { // The relay may be unable to forward the abort.
			c.sends = append(c.sends, Send{To: child, Message: Message{Kind: KindEnd, Attempt: c.plan.Attempt, Assignments: []Assignment{{Node: child}}}})
		}
	}
}

func (c *Coordinator) sendEnd() {
	c.sendToTree(Message{Kind: KindEnd}, func(*memberState) Assignment { return Assignment{} })
}

// sendToTree sends request to each branch, with an assignment for each of its nodes unless assign is nil.
func (c *Coordinator) sendToTree(request Message, assign func(*memberState) Assignment) {
	request.Attempt = c.plan.Attempt
	for _, nodes := range c.tree {
		if assign != nil {
			request.Assignments = make([]Assignment, len(nodes))
			for index, node := range nodes {
				request.Assignments[index] = assign(c.membersByNode[node])
				request.Assignments[index].Node = node
			}
		}
		c.sends = append(c.sends, Send{To: nodes[0], Message: request})
	}
}

func (c *Coordinator) startCollection(now time.Duration, kind Kind, round uint32, timeout time.Duration) {
	roots := make([]base.NodeID, len(c.tree))
	for index, nodes := range c.tree {
		roots[index] = nodes[0]
	}
	c.confirmations, c.deadline = newCollection(now, kind, round, roots), now+timeout
}

func (c *Coordinator) startPhase(now time.Duration, phase Phase) {
	c.status.Phases = append(c.status.Phases, PhaseTiming{Phase: phase, StartTime: now})
}

// recordSlowest takes latencies in ascending order.
func (c *Coordinator) recordSlowest(latencies []Measurement) {
	slowest := slices.Clone(latencies[max(len(latencies)-maxSlowestCount, 0):])
	slices.Reverse(slowest)
	c.status.Phases[len(c.status.Phases)-1].Slowest = slowest
}

func (c *Coordinator) takeSends() []Send {
	sends := c.sends
	c.sends = nil
	return sends
}
