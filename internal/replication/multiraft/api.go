// Package multiraft runs all Raft groups of one node over one shared log and one stream per peer.
//
// Core holds the replication logic as a deterministic state machine without goroutines or a
// clock. Host drives it with the real log, network and engine; the simulator drives it with
// simulated ones.
//
// A Core consists of a peerTable, a logWriter and one replica per group. A replica wraps a Raft node,
// and has one part for each job: proposals, quorum checks, elections, leading, lag, the apply
// backlog, reading old entries, sending them, and receiving states.
package multiraft

import (
	"errors"
	"iter"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// ProposeTimeout bounds how long a proposal waits for a leader or for queue space.
	ProposeTimeout = 100 * time.Millisecond
	// DecisionTimeout bounds how long a shard's proposed command or a quorum check stays undecided.
	DecisionTimeout = 1500 * time.Millisecond
)

// After any of these errors except ErrUnknown, the command was not applied and never will be.
var (
	// ErrNotLeader means that another node leads the group, or that this node has no replica of it.
	ErrNotLeader = errors.New("this node does not lead the group")
	// ErrNotProposed means that the group had no leader, no quorum or no queue space for ProposeTimeout.
	ErrNotProposed = errors.New("the group has no leader with a quorum, or is overloaded")
	// ErrDiskFull means that the leader or too many of its followers have a nearly full disk.
	ErrDiskFull = errors.New("the disk of a replica is nearly full")
	// ErrUnknown means that the command was proposed and may or may not take effect.
	ErrUnknown = errors.New("the outcome is unknown")
)

// These errors of package rollback stop a Host.
var (
	ErrOutdatedDisk = rollback.ErrOutdatedDisk
	ErrDiverged     = rollback.ErrDiverged
)

// Command is one committed proposal.
type Command struct {
	// Data is immutable. Retaining it keeps a whole network or log buffer alive, so copy it instead.
	Data []byte
	// Index and Term identify the Raft entry. Many commands can share one entry.
	Index, Term uint64
	// NeedsReply is set only on the node where the proposer waits.
	NeedsReply bool
}

// StateMachine is the replicated state of one group. Its methods are never called concurrently.
type StateMachine interface {
	// Apply executes command deterministically. Its writes stay invisible until Publish, which a
	// closed apply gate delays. The reply passes to the proposer and must not be modified later.
	// An error that wraps base.ErrCorrupt halts the replica until it is repaired. Any other stops the node.
	Apply(writer storage.Writer, command Command) (reply []byte, err error)
	// Publish is called after the writes of the preceding Apply calls became visible, and before
	// their proposals complete.
	Publish()
}

// Prefetcher is a StateMachine that can load the keys of commands before they commit.
type Prefetcher interface {
	// Prefetch must not block. It is called concurrently with Apply, while reads often miss memory.
	// commands stays valid after the call.
	Prefetch(commands iter.Seq[[]byte])
}

// OpenStateMachineFunc builds the state machine of group from its stored state. It is called at
// start-up, when a replica is created and after a state transfer. reader is valid during the call.
type OpenStateMachineFunc func(group base.GroupID, reader storage.Reader) (StateMachine, error)

// Completer receives the outcome of an asynchronous request. Complete is called exactly once, on
// an internal goroutine or inside the submitting call, and must not block. It may submit requests.
type Completer interface {
	Complete()
}

// CompleterFunc adapts a function to Completer.
type CompleterFunc func()

// Complete calls f.
func (f CompleterFunc) Complete() { f() }

// OrderChecker keeps a proposal from passing an earlier one that it depends on and that has failed.
// The Core calls its methods before Done. They must neither block nor submit requests.
type OrderChecker interface {
	// RecordFailure reports the error of the proposal before any other proposal enters the log.
	RecordFailure(err error)
	// CheckOrder is called just before the proposal enters the log. An error refuses the proposal.
	CheckOrder() error
}

// Proposal asks a group to replicate and apply one command. The caller may reuse the proposal
// and its Command buffer once Done has been called.
type Proposal struct {
	Group   base.GroupID
	Command []byte
	// IsEssential exempts the command from ErrDiskFull. Set it for commands that free space or
	// finish work that is already accepted.
	IsEssential bool
	// Compress, unless nil, returns what to log in place of the final Command. The result may be in *buffer.
	Compress func(buffer *[]byte, command []byte) []byte
	// Order may be nil.
	Order OrderChecker
	Done  Completer

	// Reply and Err hold the outcome when Done is called.
	Reply []byte
	Err   error
}

// Confirmation asks whether this node still leads Group in Term. Success shows that no higher
// term had a leader when the confirmation was submitted. It never waits for the apply gate.
type Confirmation struct {
	Group base.GroupID
	Term  uint64
	Done  Completer

	// Err is nil, ErrNotLeader, or ErrNotProposed if no quorum answered within DecisionTimeout.
	Err error
}

// Target is the membership that a group's leader converges on. A leader ignores a target whose
// Version is lower than one it acted on before, or that names a replica that was removed.
type Target struct {
	Version uint64
	Voters  []base.ReplicaID
	// Departing replicas run until the group has reached Voters. Any other member may be suspended or erased.
	Departing []base.ReplicaID
	// Leader is the preferred leader, or 0 for no preference.
	Leader base.NodeID
	// ExcludedLeaders get no group from a slow leader. One that leads passes the group on, even if only slow voters can take it.
	ExcludedLeaders []base.NodeID
	// StateSource, unless 0, is a follower that sends its state to a new replica in place of the leader.
	StateSource base.ReplicaID
	// IsUnreplicated is set if the replication factor is 1, so that the clock of a sole voter is that of a majority.
	IsUnreplicated bool
	// IsSuspended makes the local replica keep its state, and take no part in its group.
	IsSuspended bool
}

// ReplicaStatus describes one local replica.
type ReplicaStatus struct {
	Group   base.GroupID
	Replica base.ReplicaID
	Term    uint64
	// Leader is 0 while no leader is known.
	Leader base.NodeID
	// IsServing is set on a leader that has applied an entry of Term.
	IsServing bool
	// Voters and Learners are the committed membership, sorted. During a joint configuration,
	// Voters holds both the old and the new voters. Both are empty before the first state transfer.
	Voters   []base.ReplicaID
	Learners []base.ReplicaID
	// VoterSets has the new voters, and during a joint configuration the old ones. A quorum is a majority of each.
	VoterSets [2][]base.ReplicaID
	// TargetVersion is the version of the last target that changed the membership.
	TargetVersion uint64
	// HighestReplica is the highest id that was ever a member. The group adds only higher ones.
	HighestReplica base.ReplicaID
	// IsSettled is set on a leader once a quorum durably knows that this membership is committed.
	// Until then an election may need the votes of removed replicas, so they must not be erased.
	IsSettled bool
	// LaggingVoters lists, on a leader, the voters that could not stand in for another one now: they
	// are unreachable, over a second behind, damaged, or short of disk space.
	LaggingVoters []base.ReplicaID
	// IsCatchingUp is set until a leader has found this replica current, and whenever it lags again.
	IsCatchingUp bool
	// IsDamaged is set while the replica's stored state awaits repair.
	IsDamaged bool

	clock *groupClock
}
