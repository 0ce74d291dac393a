package barrier

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Kind is the type of a message.
type Kind uint8

// Requests travel from the coordinator to the members, and responses travel back.
const (
	// KindPrepare asks which shards the node leads.
	KindPrepare Kind = iota + 1
	// KindProbe assigns shards to members. It takes the path of ACQUIRE, so it opens that path's
	// connections and measures its latency while no write is held.
	KindProbe
	KindAcquire
	// KindCut also releases the hold and starts VALIDATE.
	KindCut
	// KindExport starts the export, renews its lease and asks for progress.
	KindExport
	// KindEnd aborts the attempt, or ends it after the export.
	KindEnd

	// KindReport answers KindPrepare.
	KindReport
	// KindReady, KindHeld and KindValidated confirm KindProbe, KindAcquire and KindCut for a whole
	// subtree. Their size does not depend on the number of members or shards.
	KindReady
	KindHeld
	KindValidated
	// KindProgress answers KindExport.
	KindProgress
	// KindRefusal reports a failure.
	KindRefusal
)

const messageVersion = 3

// Assignment is the part of a request that concerns one node.
type Assignment struct {
	Node base.NodeID
	// Incarnation and Leaderships are set in KindProbe.
	Incarnation uint64
	Leaderships []Leadership
	// PieceCount, in KindExport, is the number of this member's pieces that the coordinator has.
	PieceCount int
}

// Message is a request or a response. Receivers never modify the slices that it refers to.
type Message struct {
	Kind    Kind
	Attempt AttemptID
	// Round numbers the repetitions of KindPrepare and KindProbe, and is echoed in their responses.
	Round      uint32
	Generation base.Generation
	// HoldTimeout is the configured value in KindProbe, and the attempt's own in KindAcquire.
	HoldTimeout time.Duration
	// Time is the sender's monotonic time in a confirmation. In KindAcquire, it is the start of the hold
	// window in the receiver's.
	Time time.Duration
	// Assignments lists the receiver and then the nodes that it relays the request to. It is empty
	// in KindAcquire and KindCut, which follow the tree of KindProbe.
	Assignments []Assignment
	// ExportPlan is set in KindExport.
	ExportPlan []byte
	// Leaders is ComputeSum.Leaders. KindExport has it until all members have reported their sums.
	Leaders []base.NodeID

	// Origin is the node that a response comes from, before any relay.
	Origin      base.NodeID
	Incarnation uint64
	Leaderships []Leadership
	// Slowest is the last member of the subtree to confirm, timed by its relay.
	Slowest     Measurement
	LongestHold Measurement
	Failure     Failure

	// Pieces continues the member's list of pieces at FirstPieceIndex.
	Pieces          []Piece
	FirstPieceIndex int
	Progress
	// Sum is the result of ComputeSum, or nil.
	Sum *record.Checksum
	// IsFinished means that the message has the last piece, and Sum if the attempt needs one.
	IsFinished bool
}

// IsForCoordinator reports whether receiver passes the message to its coordinator, not its Node.
func (m *Message) IsForCoordinator(receiver base.NodeID) bool {
	return m.Kind >= KindReport && m.Attempt.Coordinator == receiver
}

// Encode returns the wire form of the message.
func (m *Message) Encode() []byte {
	buffer := appendIntegers(append(make([]byte, 0, 64), messageVersion, byte(m.Kind)),
		m.Attempt.Term, m.Attempt.Number, uint64(m.Attempt.Coordinator), encodeFlag(m.Attempt.IsRecoveryPoint), uint64(m.Round), uint64(m.Generation),
		uint64(m.HoldTimeout), uint64(m.Time), uint64(m.Origin), m.Incarnation, uint64(m.Slowest.Node), uint64(m.Slowest.Duration),
		uint64(m.LongestHold.Node), uint64(m.LongestHold.Duration), uint64(m.FirstPieceIndex),
		uint64(m.ProcessedBytes), uint64(m.TotalBytes), encodeFlag(m.IsFinished), uint64(m.Failure.Node))
	buffer = base.AppendBytes(base.AppendBytes(buffer, []byte(m.Failure.Cause)), []byte(m.Failure.Detail))
	buffer = base.AppendBytes(buffer, m.ExportPlan)
	buffer = appendIntegers(appendLeaderships(buffer, m.Leaderships), uint64(len(m.Assignments)))
	for _, assignment := range m.Assignments {
		buffer = appendIntegers(buffer, uint64(assignment.Node), assignment.Incarnation, uint64(assignment.PieceCount))
		buffer = appendLeaderships(buffer, assignment.Leaderships)
	}
	buffer = appendIntegers(buffer, uint64(len(m.Pieces)))
	for _, piece := range m.Pieces {
		buffer = base.AppendBytes(appendIntegers(buffer, uint64(piece.Shard), piece.Term, uint64(piece.DeferredBytes)), piece.Descriptor)
	}
	return m.appendChecksumFields(buffer)
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendLeaderships(buffer []byte, leaderships []Leadership) []byte {
	buffer = appendIntegers(buffer, uint64(len(leaderships)))
	for _, leadership := range leaderships {
		buffer = appendIntegers(buffer, uint64(leadership.Shard), leadership.Term, leadership.AfterIndex)
	}
	return buffer
}

// DecodeMessage parses the result of Encode. The piece descriptors alias data.
func DecodeMessage(data []byte) (Message, error) {
	decoder := base.NewDecoder(data)
	if version := decoder.ReadUint8(); version != messageVersion {
		return Message{}, fmt.Errorf("barrier message has version %d, expected %d: %w", version, messageVersion, base.ErrUnknownVersion)
	}
	readNode := func() base.NodeID { return base.NodeID(decoder.ReadUvarint()) }
	readDuration := func() time.Duration { return time.Duration(decoder.ReadUvarint()) }
	message := Message{
		Kind:            Kind(decoder.ReadUint8()),
		Attempt:         AttemptID{Term: decoder.ReadUvarint(), Number: decoder.ReadUvarint(), Coordinator: readNode(), IsRecoveryPoint: decoder.ReadUvarint() != 0},
		Round:           uint32(decoder.ReadUvarint()),
		Generation:      base.Generation(decoder.ReadUvarint()),
		HoldTimeout:     readDuration(),
		Time:            readDuration(),
		Origin:          readNode(),
		Incarnation:     decoder.ReadUvarint(),
		Slowest:         Measurement{Node: readNode(), Duration: readDuration()},
		LongestHold:     Measurement{Node: readNode(), Duration: readDuration()},
		FirstPieceIndex: readLength(&decoder),
		Progress:        Progress{ProcessedBytes: int64(decoder.ReadUvarint()), TotalBytes: int64(decoder.ReadUvarint())},
		IsFinished:      decoder.ReadUvarint() != 0,
		Failure:         Failure{Node: readNode(), Cause: Cause(decoder.ReadBytes()), Detail: string(decoder.ReadBytes())},
		ExportPlan:      append([]byte(nil), decoder.ReadBytes()...),
		Leaderships:     readLeaderships(&decoder),
	}
	for count := readLength(&decoder); count > 0 && decoder.Err() == nil; count-- {
		message.Assignments = append(message.Assignments, Assignment{
			Node: readNode(), Incarnation: decoder.ReadUvarint(), PieceCount: readLength(&decoder), Leaderships: readLeaderships(&decoder),
		})
	}
	for count := readLength(&decoder); count > 0 && decoder.Err() == nil; count-- {
		message.Pieces = append(message.Pieces, Piece{
			Shard: base.ShardID(decoder.ReadUvarint()), Term: decoder.ReadUvarint(), DeferredBytes: int64(decoder.ReadUvarint()), Descriptor: decoder.ReadBytes(),
		})
	}
	message.readChecksumFields(&decoder)
	if message.Kind < KindPrepare || message.Kind > KindRefusal || decoder.Len() != 0 {
		decoder.Fail("barrier message")
	}
	return message, decoder.Err()
}

// readLength reads a number of shards or nodes. Neither can usefully exceed the slot count.
func readLength(decoder *base.Decoder) int {
	length := decoder.ReadUvarint()
	if length > base.SlotCount {
		decoder.Fail("list length")
		return 0
	}
	return int(length)
}

func readLeaderships(decoder *base.Decoder) (leaderships []Leadership) {
	for count := readLength(decoder); count > 0 && decoder.Err() == nil; count-- {
		leaderships = append(leaderships, Leadership{Shard: base.ShardID(decoder.ReadUvarint()), Term: decoder.ReadUvarint(), AfterIndex: decoder.ReadUvarint()})
	}
	return leaderships
}
