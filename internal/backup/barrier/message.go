package barrier

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Kind is the type of a message.
type Kind uint8

// Requests travel from the coordinator to the members, and responses travel back on each route of the requests.
const (
	// KindPrepare asks which shards the node leads.
	KindPrepare Kind = iota + 1
	// KindProbe takes the routes of ACQUIRE, and measures their latency while no write is held.
	KindProbe
	KindAcquire
	// KindCut releases the hold and starts VALIDATE. A repetition has a Round, and also asks for KindReport.
	KindCut
	// KindExport starts the export, renews its lease and asks for progress.
	KindExport
	// KindEnd aborts the attempt, or ends it after the export.
	KindEnd

	// KindReport, KindReady, KindHeld, KindValidated and KindProgress answer the first five requests.
	KindReport
	KindReady
	KindHeld
	KindValidated
	KindProgress
	// KindRefusal reports a failure.
	KindRefusal
	// KindBatch carries the responses of a relay's children.
	KindBatch
)

// Assignment is the part of a request that concerns one node.
type Assignment struct {
	Node base.NodeID
	// ClockOffset, in KindProbe and KindAcquire, is the offset of the node from the coordinator.
	ClockOffset ClockOffset
	// Incarnation, in KindExport, is that of the pin. With 0, the node exports nothing.
	// In KindCut it is that of the node's confirmation, or 0 if that was not in time.
	Incarnation uint64
	// Leaderships has the shards to export, in each KindExport until the member has answered.
	Leaderships []Leadership
	// PieceCount, in KindExport, is the number of this member's pieces that the coordinator has.
	PieceCount int
}

// Message is a request or a response. Receivers never modify the slices that it refers to.
type Message struct {
	Kind    Kind
	Attempt AttemptID
	// Round numbers the repeated requests of an attempt, and is echoed in KindReport and KindReady.
	Round      uint32
	Generation base.Generation
	// HoldTimeout is the configured value, in KindPrepare and KindProbe.
	HoldTimeout time.Duration
	// Window is set in KindAcquire and KindCut.
	Window Window
	// Assignments lists the receiver and then the nodes that it relays the request to.
	Assignments []Assignment
	// ExportPlan is set in KindExport.
	ExportPlan []byte
	// Leaders is ComputeSum.Leaders. KindExport has it until all members have reported their sums.
	Leaders []base.NodeID

	// Origin is the node that a response comes from, before any relay.
	Origin      base.NodeID
	Incarnation uint64
	// Time is the origin's monotonic time, in KindReport and KindReady.
	Time time.Duration
	// HoldDelay, in those two, is the time until the origin's budget allows a hold, which may then last for HoldAllowance.
	HoldDelay, HoldAllowance time.Duration
	// Leaderships has the served shards in KindReport, and the validated pins in KindValidated.
	Leaderships []Leadership
	// LogSequences has the origin's own in KindHeld, and in KindValidated the highest that it had seen of each peer at its pin.
	LogSequences LogSequences
	// NeedsOwnConfirmation, in KindValidated, means that no follower can stand in for the origin. In KindReport it predicts that.
	NeedsOwnConfirmation bool
	LongestHold          Measurement
	// Slowest is the last node of a legacy relay's branch to confirm.
	Slowest Measurement
	// Failure is set in KindRefusal, and in KindValidated if the member has lost a pinned shard.
	Failure Failure
	// IsTimeout, in KindRefusal, means that the hold timer has fired.
	IsTimeout bool

	// Pieces continues the member's list of pieces at FirstPieceIndex.
	Pieces          []Piece
	FirstPieceIndex int
	Progress
	// Sum is the result of ComputeSum, or nil.
	Sum *record.Checksum
	// IsFinished means that the message has the last piece, and Sum if the attempt needs one.
	IsFinished bool

	// Responses is set in KindBatch.
	Responses []Message
}

func (m *Message) isResponse() bool { return m.Kind >= KindReport }

// IsForCoordinator reports whether receiver passes the message to its coordinator, not its Node.
func (m *Message) IsForCoordinator(receiver base.NodeID) bool {
	return m.isResponse() && m.Attempt.Coordinator == receiver
}
