// Package barrier cuts all shards of a cluster at one instant and tracks the export of that cut.
//
// A Coordinator drives one attempt, and every server runs one Node, which is a member and may be
// a relay. Both are deterministic state machines: messages, events and a monotonic time go in,
// actions come out. They are not safe for concurrent use, and know nothing of keys or files.
//
// Let T be the moment at which the coordinator has every ACQUIRE confirmation. Each member closed
// its apply gate before T and finds it still closed after its pin, so the pin is its applied state
// at T. VALIDATE shows that no later leader existed at T, and the own-term rule shows that the pin
// contains all that earlier leaders acknowledged. Timers only ever cause aborts.
//
// All holds of an attempt lie within one hold window, which starts when the coordinator sends
// ACQUIRE. That bounds the delay of a request, however many members it waits for. The start of the
// window is converted to each member's monotonic clock, and the conversion never makes it later.
package barrier

import (
	"fmt"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// DefaultHoldTimeout gives a hold window of 80 ms, so no request waits 100 ms for the barrier.
	DefaultHoldTimeout = 40 * time.Millisecond
	// MaxHoldTimeout is the longest hold that a member accepts.
	MaxHoldTimeout = 90 * time.Millisecond
	// MinHoldInterval is the shortest time between the starts of two holds on one member.
	MinHoldInterval = time.Second
	// DefaultMaxFlatFanOut is the largest member count that the coordinator addresses without relays.
	DefaultMaxFlatFanOut = 16
	// ExportLease is how long a member keeps its pin without a message from the coordinator.
	ExportLease = 8 * time.Second
	// StallTimeout is how long an export may make no progress.
	StallTimeout = 15 * time.Second
	// Never is the deadline of a state machine that waits for no timer.
	Never = time.Duration(math.MaxInt64)

	discoveryTimeout  = time.Second
	discoveryInterval = 100 * time.Millisecond
	probeTimeout      = 200 * time.Millisecond
	maxProbeCount     = 4
	// holdTimeoutPerRoundTrip is the multiple of the slowest probe to which the hold timeout is extended.
	holdTimeoutPerRoundTrip = 4
	// prepareLease bounds how long a member suspends leadership and replica changes.
	prepareLease       = 2500 * time.Millisecond
	validateTimeout    = 2 * time.Second
	pollInterval       = time.Second
	memberSilenceLimit = 5 * time.Second
)

// AttemptID identifies an attempt and orders it after those of earlier coordinators.
type AttemptID struct {
	// Term is the coordinator's term in the system group.
	Term        uint64
	Number      uint64
	Coordinator base.NodeID
	// IsRecoveryPoint is set if the attempt serves no snapshot request. The protocol is the same.
	IsRecoveryPoint bool
	Checksum        ChecksumMode
}

func (a AttemptID) isAfter(other AttemptID) bool {
	return a.Term > other.Term || a.Term == other.Term && a.Number > other.Number
}

// Leadership is one node's claim to lead a shard in a Raft term.
type Leadership struct {
	Shard base.ShardID
	Term  uint64
	// AfterIndex, once the shard is assigned, is the Raft index after which its changes are exported.
	// With 0, its whole state is.
	AfterIndex uint64
}

// Piece reports that one shard is durable in the repository.
type Piece struct {
	Shard base.ShardID
	// Term is the term of the last entry that the piece contains.
	Term uint64
	// Descriptor locates the data. It is opaque to this package.
	Descriptor []byte
	// DeferredBytes is positive, and Descriptor empty, if the shard had too much to export within an attempt.
	DeferredBytes int64
}

// Progress is the work of an export. TotalBytes is an estimate.
type Progress struct{ ProcessedBytes, TotalBytes int64 }

// Phase names a step of an attempt.
type Phase string

// The phases of an attempt, in order. Writes are held from ACQUIRE until CUT reaches the member.
const (
	PhasePrepare  Phase = "PREPARE"
	PhaseAcquire  Phase = "ACQUIRE"
	PhaseCut      Phase = "CUT"
	PhaseValidate Phase = "VALIDATE"
	PhaseExport   Phase = "EXPORT"
	PhaseCommit   Phase = "COMMIT"
)

// Cause classifies the failure of an attempt.
type Cause string

// The causes for which an attempt fails.
const (
	CauseNoLeader          Cause = "no_leader"
	CauseSlowMember        Cause = "slow_member"
	CauseHoldBroken        Cause = "hold_broken"
	CauseHoldRate          Cause = "hold_rate"
	CauseLeadershipChanged Cause = "leadership_changed"
	CauseMemberLost        Cause = "member_lost"
	CauseStorage           Cause = "storage"
	CauseRepository        Cause = "repository"
	CauseCoverage          Cause = "coverage"
	CauseCoordinatorLost   Cause = "coordinator_lost"
	CauseCanceled          Cause = "canceled"
)

// Failure says why an attempt failed.
type Failure struct {
	// Node is the member at fault, or 0 if there is none.
	Node   base.NodeID
	Cause  Cause
	Detail string
}

func (f Failure) String() string {
	if f.Node == 0 {
		return f.Detail
	}
	return fmt.Sprintf("node %d: %s", f.Node, f.Detail)
}

func newFailure(node base.NodeID, cause Cause, format string, arguments ...any) Failure {
	return Failure{Node: node, Cause: cause, Detail: fmt.Sprintf(format, arguments...)}
}

// Measurement is a duration and the node that it was measured for.
type Measurement struct {
	Node     base.NodeID
	Duration time.Duration
}

func (m *Measurement) keepLonger(other Measurement) {
	if other.Node != 0 && (m.Node == 0 || other.Duration > m.Duration) {
		*m = other
	}
}
