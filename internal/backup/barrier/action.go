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

// ListLeaderships asks for the shards of Generation that this node leads, whether or not it has
// applied an entry of its term. The answer is Node.OnLeadershipsListed.
type ListLeaderships struct {
	Attempt    AttemptID
	Generation base.Generation
}

// CloseGate closes the apply gate, which must open by itself after Timeout and when this node wins
// an election. The answer is Node.OnGateClosed.
type CloseGate struct {
	Attempt     AttemptID
	Generation  base.Generation
	Leaderships []Leadership
	Timeout     time.Duration
}

// OpenGate opens the apply gate if it is closed.
type OpenGate struct{}

// Pin freezes a view of the applied state of the shards for Export, and another, the state pin, for ComputeSum,
// as far as Attempt.Checksum calls for them. The answer is Node.OnPinned.
type Pin struct {
	Attempt     AttemptID
	Generation  base.Generation
	Leaderships []Leadership
}

// Validate confirms with a quorum of each shard that this node still leads it in the given term.
// The answer is Node.OnValidated.
type Validate struct {
	Attempt     AttemptID
	Generation  base.Generation
	Leaderships []Leadership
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
func (CloseGate) isAction()       {}
func (OpenGate) isAction()        {}
func (Pin) isAction()             {}
func (Validate) isAction()        {}
func (Export) isAction()          {}
func (Unpin) isAction()           {}
