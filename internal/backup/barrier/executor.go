package barrier

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// Errors of a Server.
var (
	ErrGateInUse = errors.New("another attempt holds the apply gate")
	ErrLatePin   = errors.New("the member was stuck, and a tagged Raft batch was handled before its pin")
)

// Hold is a closed apply gate.
type Hold interface {
	// IsUnbroken reports whether the gate has stayed closed since the hold began.
	IsUnbroken() bool
	Release()
}

// Pin names the shards to freeze: one view of their applied state for Export, and another, the state pin, for
// ComputeSum, as far as Attempt.Checksum calls for them.
type Pin struct {
	Attempt     AttemptID
	Generation  base.Generation
	Leaderships []Leadership
}

// Server is the node that an Executor acts on: a real one or a simulated one.
type Server interface {
	GetMonotonicTime() time.Duration
	SendMessage(Send)
	SuspendChanges(timeout time.Duration)
	ResumeChanges()
	// ListGroups returns the groups that have a replica on this node in ascending order, unless it is handing their leadership over.
	ListGroups() ([]base.GroupID, error)
	// ListServedShards returns the shards of generation that this node leads and in which it has applied an entry of its term.
	// Until then, writes that an earlier leader acknowledged may be unapplied.
	ListServedShards(generation base.Generation) []Leadership
	// CloseGate carries out the first half of CloseAndPin. Its error may wrap ErrGateInUse.
	CloseGate(CloseAndPin) (Hold, error)
	// PinShards may return ErrLatePin.
	PinShards(Pin) error
	// SetTag carries out SetTag, and returns the argument of Node.OnTagged.
	SetTag(*Tag) LogSequences
	GetPinnedIndex(group base.GroupID) uint64
	// GetLastIndex returns the end of the log of group.
	GetLastIndex(group base.GroupID) uint64
	// ReleasePin cancels the export, if one runs, and releases the pin, if there is one.
	ReleasePin()
	// StartValidation carries out Validate.
	StartValidation(Validate)
	// StartExport uploads from the pin. Export names the answers.
	StartExport(Export)
	// StartSum and ReleaseStatePin carry out ComputeSum and UnpinState.
	StartSum(ComputeSum)
	ReleaseStatePin()
}

// Executor carries out the actions of a Node on a Server. It is not safe for concurrent use, and
// the server's methods must not call Handle.
type Executor struct {
	node   *Node
	server Server
	hold   Hold
}

// NewExecutor returns the executor of node.
func NewExecutor(node *Node, server Server) *Executor { return &Executor{node: node, server: server} }

// Handle passes one event to the node and carries out all actions that follow from it at once.
func (e *Executor) Handle(event func(now time.Duration) []Action) {
	for actions := event(e.server.GetMonotonicTime()); len(actions) > 0; {
		actions = append(actions[1:], e.execute(actions[0])...)
	}
}

// Close opens the gate and releases the pins.
func (e *Executor) Close() {
	e.openGate()
	e.server.ReleasePin()
	e.server.ReleaseStatePin()
}

// execute starts one action. If that has an immediate answer, it returns the actions that follow from it.
func (e *Executor) execute(action Action) []Action {
	switch action := action.(type) {
	case Send:
		e.server.SendMessage(action)
	case SuspendChanges:
		e.server.SuspendChanges(action.Timeout)
	case ResumeChanges:
		e.server.ResumeChanges()
	case ListLeaderships:
		return e.listLeaderships(action)
	case CloseAndPin:
		leaderships, cause, err := e.closeAndPin(action)
		return e.node.OnPinned(e.server.GetMonotonicTime(), action.Attempt, leaderships, cause, err)
	case SetTag:
		if sequences := e.server.SetTag(action.Tag); action.Tag != nil {
			return e.node.OnTagged(*action.Tag, sequences)
		}
	case CheckHold:
		isUnbroken := e.hold.IsUnbroken()
		return e.node.OnHoldChecked(e.server.GetMonotonicTime(), action.Attempt, isUnbroken)
	case OpenGate:
		e.openGate()
		if action.IsCharged {
			e.node.OnGateOpened(e.server.GetMonotonicTime())
		}
	case Validate:
		e.server.StartValidation(action)
	case Export:
		if err := e.checkChains(action); err != nil {
			return e.node.OnExportFinished(e.server.GetMonotonicTime(), action.Attempt, CauseSlowMember, err)
		}
		e.server.StartExport(action)
	case ComputeSum:
		e.server.StartSum(action)
	case UnpinState:
		e.server.ReleaseStatePin()
	case Unpin:
		e.server.ReleasePin()
	}
	return nil
}

// listLeaderships omits a shard that would lack a valid pin, because PREPARE can ask again at no cost to writers.
func (e *Executor) listLeaderships(action ListLeaderships) []Action {
	groups, err := e.server.ListGroups()
	if err != nil {
		return nil
	}
	leaderships := slices.DeleteFunc(e.server.ListServedShards(action.Generation), func(leadership Leadership) bool {
		_, isListed := slices.BinarySearch(groups, base.NewGroupID(action.Generation, leadership.Shard))
		return !isListed
	})
	return e.node.OnLeadershipsListed(e.server.GetMonotonicTime(), action.Attempt, leaderships)
}

func (e *Executor) closeAndPin(action CloseAndPin) (pinned []Leadership, cause Cause, err error) {
	hold, err := e.server.CloseGate(action)
	if errors.Is(err, ErrGateInUse) {
		return nil, CauseHoldRate, err
	} else if err != nil {
		return nil, CauseHoldBroken, fmt.Errorf("close the apply gate: %w", err)
	}
	e.hold, pinned = hold, e.server.ListServedShards(action.Generation)
	if err := e.server.PinShards(Pin{Attempt: action.Attempt, Generation: action.Generation, Leaderships: pinned}); errors.Is(err, ErrLatePin) {
		return nil, CauseSlowMember, err
	} else if err != nil {
		return nil, CauseStorage, fmt.Errorf("pin the engine: %w", err)
	}
	return pinned, "", nil
}

func (e *Executor) openGate() {
	if e.hold != nil {
		e.hold.Release()
		e.hold = nil
	}
}

// checkChains fails if a follower's merge ends at an entry that the leader had yet to apply at its pin. If the log lacks
// that entry, it was rolled back, which the coordinator learns from the export.
func (e *Executor) checkChains(action Export) error {
	for _, leadership := range action.Leaderships {
		group := base.NewGroupID(action.Generation, leadership.Shard)
		if leadership.AfterIndex > 0 && e.server.GetPinnedIndex(group) < leadership.AfterIndex && e.server.GetLastIndex(group) >= leadership.AfterIndex {
			return fmt.Errorf("the member is behind what another replica has uploaded: shard %d had not applied index %d", leadership.Shard, leadership.AfterIndex)
		}
	}
	return nil
}

// ListServedShards describes the shards of generation among served, which are replicas that serve.
func ListServedShards(generation base.Generation, served []multiraft.ReplicaStatus) (leaderships []Leadership) {
	for _, status := range served {
		if status.Group != base.SystemGroup && status.Group.Generation() == generation {
			leaderships = append(leaderships, Leadership{Shard: status.Group.Shard(), Term: status.Term,
				Membership: Membership{VoterSets: status.VoterSets, HighestReplica: status.HighestReplica}})
		}
	}
	return leaderships
}

// ListGroups returns the Raft groups of leaderships.
func ListGroups(generation base.Generation, leaderships []Leadership) []base.GroupID {
	groups := make([]base.GroupID, len(leaderships))
	for index, leadership := range leaderships {
		groups[index] = base.NewGroupID(generation, leadership.Shard)
	}
	return groups
}
