// Package barrier cuts all shards of a cluster at one instant and tracks the export of that cut.
//
// A Coordinator drives one attempt, and every server runs one Node, which is a member and may be
// a relay. Both are deterministic state machines: messages, events and a monotonic time go in,
// actions come out. They are not safe for concurrent use, and know nothing of keys or files.
//
// A member closes its apply gate and pins the shards that it leads when it first hears of an attempt's hold,
// from ACQUIRE or from the Tag of a peer's Raft batch. It then tags its own batches, and confirms. Let T be the
// moment at which the coordinator sends CUT, because the leader or a quorum of followers of each shard has
// confirmed. No gate of a valid pin opens before T.
//
//   - A leader that has confirmed pinned before T, so its pin is its applied state at T.
//   - Any other leader commits nothing and answers no read without a confirmed follower. It pins before it handles
//     that follower's first tagged batch, so each entry of its pin was sent before T, and each later read shows the pin.
//
// VALIDATE shows that no later leader existed at T, and the own-term rule shows that the pin
// contains all that earlier leaders acknowledged. Timers only ever cause aborts.
//
// All holds of an attempt lie within one Window, which starts when the coordinator sends ACQUIRE. That bounds
// the delay of a request, however many members it waits for.
//
// The files legacy_*.go translate between this protocol and that of clusters without base.FeatureStandIns.
package barrier

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// DefaultHoldTimeout gives a hold window of 80 ms, so no request waits 100 ms for the barrier.
	DefaultHoldTimeout = 40 * time.Millisecond
	// MaxHoldTimeout is the longest hold that a member accepts.
	MaxHoldTimeout = 90 * time.Millisecond
	// MinHoldInterval is the shortest time between the starts of two legacy attempts' holds on one member.
	// The coordinator of any other attempt waits by itself until the members may hold again.
	MinHoldInterval = time.Second
	// DefaultMaxFlatFanOut is the largest member count that the coordinator addresses without relays.
	DefaultMaxFlatFanOut = 16
	// ExportLease is how long a member keeps its pin without a message from the coordinator.
	ExportLease = 8 * time.Second
	// StallTimeout is how long an export may make no progress.
	StallTimeout = 15 * time.Second
	// Never is the deadline of a state machine that waits for no timer.
	Never = time.Duration(math.MaxInt64)

	probeTimeout = 200 * time.Millisecond
	// prepareLease bounds how long a member suspends leadership and replica changes.
	prepareLease    = 2500 * time.Millisecond
	validateTimeout = 1500 * time.Millisecond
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
	// IsLegacy is set in a cluster without base.FeatureStandIns. No batch is tagged, so every leader must confirm.
	IsLegacy bool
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
	// Membership is set in KindReport and KindValidated, unless the attempt is legacy.
	Membership Membership
}

// Membership is the committed replica set of a shard. A shard never returns to an earlier one.
type Membership struct {
	// VoterSets has the voters, and during a joint configuration the old ones. A quorum is a majority of each.
	VoterSets [2][]base.ReplicaID
	// HighestReplica is the highest id that was ever a member.
	HighestReplica base.ReplicaID
}

func (m *Membership) hasSameVoters(other *Membership) bool {
	return slices.Equal(m.VoterSets[0], other.VoterSets[0]) && slices.Equal(m.VoterSets[1], other.VoterSets[1])
}

// hasQuorum reports whether the nodes that satisfy isCounted have a majority of each set of voters.
func (m *Membership) hasQuorum(isCounted func(base.NodeID) bool) bool {
	for _, voters := range m.VoterSets {
		count := 0
		for _, voter := range voters {
			if isCounted(voter.Node()) {
				count++
			}
		}
		if len(voters) > 0 && count <= len(voters)/2 {
			return false
		}
	}
	return len(m.VoterSets[0]) > 0
}

// LogSequences has the sequence number of the last durable frame of some nodes' Raft logs. A restarted
// process raises its sequence before it takes part in any group.
type LogSequences map[base.NodeID]uint64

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

// The phases of an attempt, in order. Writes are held from ACQUIRE until the member hears of CUT.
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
