package barrier

import (
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

var errBehindChain = errors.New("the member is behind what another replica has uploaded")

// Hold is a closed apply gate.
type Hold interface {
	// IsUnbroken reports whether the gate has stayed closed since the hold began.
	IsUnbroken() bool
	Release()
}

// GroupTerm is a Raft group and one of its terms.
type GroupTerm struct {
	Group base.GroupID
	Term  uint64
}

// Server is the node that an Executor acts on: a real one or a simulated one.
type Server interface {
	GetMonotonicTime() time.Duration
	SendMessage(Send)
	SuspendChanges(timeout time.Duration)
	ResumeChanges()
	// ListGroups returns the groups that have a replica on this node, unless it is handing their leadership over.
	ListGroups() ([]base.GroupID, error)
	// GetServingTerm reports whether this node leads group and has applied an entry of its term.
	GetServingTerm(group base.GroupID) (term uint64, isServing bool)
	// CloseGate closes the apply gate, which opens by itself after timeout or an election.
	CloseGate(timeout time.Duration) (Hold, error)
	PinShards(Pin) error
	GetPinnedIndex(group base.GroupID) uint64
	// GetLastIndex returns the end of the log of group.
	GetLastIndex(group base.GroupID) uint64
	// ReleasePin cancels the export, if one runs, and releases the pin, if there is one.
	ReleasePin()
	// StartValidation confirms each leadership with a quorum. The answer is Node.OnValidated.
	StartValidation(attempt AttemptID, leaderships []GroupTerm)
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
	case CloseGate:
		return e.closeGate(action)
	case OpenGate:
		e.openGate()
	case Pin:
		return e.pinShards(action)
	case Validate:
		leaderships := make([]GroupTerm, len(action.Leaderships))
		for index, leadership := range action.Leaderships {
			leaderships[index] = GroupTerm{base.NewGroupID(action.Generation, leadership.Shard), leadership.Term}
		}
		e.server.StartValidation(action.Attempt, leaderships)
	case Export:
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

// listLeaderships omits a shard whose new leader has yet to apply an entry of its term: ACQUIRE
// would be refused for it, whereas PREPARE can ask again at no cost to writers.
func (e *Executor) listLeaderships(action ListLeaderships) []Action {
	groups, err := e.server.ListGroups()
	if err != nil {
		return nil
	}
	var leaderships []Leadership
	for _, group := range groups {
		if term, isServing := e.server.GetServingTerm(group); isServing && group.Generation() == action.Generation {
			leaderships = append(leaderships, Leadership{Shard: group.Shard(), Term: term})
		}
	}
	return e.node.OnLeadershipsListed(e.server.GetMonotonicTime(), action.Attempt, leaderships)
}

func (e *Executor) closeGate(action CloseGate) []Action {
	hold, err := e.server.CloseGate(action.Timeout)
	if err == nil {
		e.hold = hold
	}
	appliedTerms := make([]uint64, len(action.Leaderships))
	for index, group := range ListGroups(action.Generation, action.Leaderships) {
		if term, isServing := e.server.GetServingTerm(group); isServing {
			appliedTerms[index] = term
		}
	}
	return e.node.OnGateClosed(e.server.GetMonotonicTime(), action.Attempt, appliedTerms, err)
}

func (e *Executor) openGate() {
	if e.hold != nil {
		e.hold.Release()
		e.hold = nil
	}
}

func (e *Executor) pinShards(action Pin) []Action {
	err := e.server.PinShards(action)
	for _, leadership := range action.Leaderships {
		// A follower's merge can end at an entry that the leader has yet to apply. If the log lacks
		// that entry, it was rolled back, which the coordinator learns from the export.
		group := base.NewGroupID(action.Generation, leadership.Shard)
		isIncrement := err == nil && leadership.AfterIndex > 0
		if isIncrement && e.server.GetPinnedIndex(group) < leadership.AfterIndex && e.server.GetLastIndex(group) >= leadership.AfterIndex {
			err = fmt.Errorf("%w: shard %d has not applied index %d", errBehindChain, leadership.Shard, leadership.AfterIndex)
		}
	}
	return e.node.OnPinned(e.server.GetMonotonicTime(), action.Attempt, e.hold.IsUnbroken(), err)
}

// ListGroups returns the Raft groups of leaderships.
func ListGroups(generation base.Generation, leaderships []Leadership) []base.GroupID {
	groups := make([]base.GroupID, len(leaderships))
	for index, leadership := range leaderships {
		groups[index] = base.NewGroupID(generation, leadership.Shard)
	}
	return groups
}
