package barrier

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// Action is an effect that a Node asks for. The caller starts actions in the order returned.
type Action interface{ isAction() }

// Send transmits a message, possibly to the sending node. Messages may be lost, delayed,
// duplicated and reordered.
type Send struct {
	To      base.NodeID
	Message Message
}

// SuspendChanges stops voluntary leadership and replica changes for at most Timeout.
type SuspendChanges struct{ Timeout time.Duration }

// ResumeChanges undoes SuspendChanges.
type ResumeChanges struct{}

// ListLeaderships asks for the shards of Generation that this node serves and is not handing over.
// The answer is Node.OnLeadershipsListed.
type ListLeaderships struct {
	Attempt    AttemptID
	Generation base.Generation
}

// CloseAndPin closes the apply gate, and then pins the shards of Generation that this node serves: those in which it
// leads and has applied an entry of its term. The gate must open by itself when this node wins an election, and
// when a timer of Timeout and then one of GracePeriod have fired. The answer is Node.OnPinned.
type CloseAndPin struct {
	Attempt              AttemptID
	Generation           base.Generation
	Timeout, GracePeriod time.Duration
	// EarliestTime is a monotonic time of this node at which the cut had not happened yet.
	EarliestTime time.Duration
}

// SetTag makes each later Raft batch carry Tag, and sends one to each peer. With nil, the batches carry none.
// The answer, unless Tag is nil, is Node.OnTagged.
type SetTag struct{ Tag *Tag }

// CheckHold asks whether the gate has stayed closed since CloseAndPin. The answer is Node.OnHoldChecked.
type CheckHold struct{ Attempt AttemptID }

// OpenGate opens the apply gate if it is closed. With IsCharged, the answer is Node.OnGateOpened.
type OpenGate struct{ IsCharged bool }

// Validate confirms with a quorum of each shard that this node still leads it in the given term.
// The answer is Node.OnValidated.
type Validate struct {
	Attempt     AttemptID
	Generation  base.Generation
	Leaderships []Leadership
	// ChecksReads also asks whether each read that began before the pin and ended after it has shown the pinned state.
	ChecksReads bool
}

// Export uploads the shards from the pin. The answers are any number of Node.OnExportProgress
// calls and one Node.OnExportFinished.
type Export struct {
	// Plan is Plan.ExportPlan.
	Plan        []byte
	Attempt     AttemptID
	Generation  base.Generation
	Leaderships []Leadership
}

// Unpin cancels the export, if one runs, and releases the pin, if there is one.
type Unpin struct{}

func (Send) isAction()            {}
func (SuspendChanges) isAction()  {}
func (ResumeChanges) isAction()   {}
func (ListLeaderships) isAction() {}
func (CloseAndPin) isAction()     {}
func (SetTag) isAction()          {}
func (CheckHold) isAction()       {}
func (OpenGate) isAction()        {}
func (Validate) isAction()        {}
func (Export) isAction()          {}
func (Unpin) isAction()           {}
