package barrier

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A message of version 4 has the fields of version 3 up to the pieces, and then those of appendExtension.
const (
	legacyMessageVersion = 3
	messageVersion       = 4
)

// Encode returns the wire form of the message.
func (m *Message) Encode() []byte {
	version := byte(messageVersion)
	if m.Attempt.IsLegacy {
		version = legacyMessageVersion
	}
	buffer := base.AppendUvarints(append(make([]byte, 0, 96), version, byte(m.Kind)),
		m.Attempt.Term, m.Attempt.Number, uint64(m.Attempt.Coordinator), encodeFlag(m.Attempt.IsRecoveryPoint), uint64(m.Round), uint64(m.Generation),
		uint64(m.HoldTimeout), uint64(m.Time), uint64(m.Origin), m.Incarnation, uint64(m.Slowest.Node), uint64(m.Slowest.Duration),
		uint64(m.LongestHold.Node), uint64(m.LongestHold.Duration), uint64(m.FirstPieceIndex),
		uint64(m.ProcessedBytes), uint64(m.TotalBytes), encodeFlag(m.IsFinished), uint64(m.Failure.Node))
	buffer = base.AppendBytes(base.AppendBytes(buffer, []byte(m.Failure.Cause)), []byte(m.Failure.Detail))
	buffer = base.AppendBytes(buffer, m.ExportPlan)
	buffer = base.AppendUvarints(appendLeaderships(buffer, m.Leaderships), uint64(len(m.Assignments)))
	for _, assignment := range m.Assignments {
		buffer = base.AppendUvarints(buffer, uint64(assignment.Node), assignment.Incarnation, uint64(assignment.PieceCount))
		buffer = appendLeaderships(buffer, assignment.Leaderships)
	}
	buffer = base.AppendUvarints(buffer, uint64(len(m.Pieces)))
	for _, piece := range m.Pieces {
		buffer = base.AppendBytes(base.AppendUvarints(buffer, uint64(piece.Shard), piece.Term, uint64(piece.DeferredBytes)), piece.Descriptor)
	}
	if m.Attempt.IsLegacy {
		return m.appendLegacyChecksumFields(buffer)
	}
	return m.appendExtension(buffer)
}

func (m *Message) appendExtension(buffer []byte) []byte {
	buffer = appendLeaderRuns(m.appendSum(buffer), m.Leaders)
	buffer = base.AppendUvarints(m.Window.appendTo(buffer), uint64(m.HoldDelay), uint64(m.HoldAllowance), encodeFlag(m.NeedsOwnConfirmation), encodeFlag(m.IsTimeout))
	for _, assignment := range m.Assignments {
		buffer = binary.AppendVarint(append(buffer, byte(encodeFlag(assignment.ClockOffset.IsKnown))), int64(assignment.ClockOffset.Duration))
	}
	for _, leadership := range m.Leaderships {
		buffer = base.AppendUvarints(buffer, uint64(leadership.Membership.HighestReplica))
		for _, voters := range leadership.Membership.VoterSets {
			buffer = base.AppendUvarints(buffer, uint64(len(voters)))
			for _, voter := range voters {
				buffer = base.AppendUvarints(buffer, uint64(voter.Serial()), uint64(voter.Node()))
			}
		}
	}
	buffer = base.AppendUvarints(buffer, uint64(len(m.LogSequences)))
	for _, node := range slices.Sorted(maps.Keys(m.LogSequences)) {
		buffer = base.AppendUvarints(buffer, uint64(node), m.LogSequences[node])
	}
	buffer = base.AppendUvarints(buffer, uint64(len(m.Responses)))
	for index := range m.Responses {
		buffer = base.AppendBytes(buffer, m.Responses[index].Encode())
	}
	return buffer
}

func (m *Message) appendSum(buffer []byte) []byte {
	buffer = base.AppendUvarints(buffer, uint64(m.Attempt.Checksum), encodeFlag(m.Sum != nil))
	if m.Sum != nil {
		buffer = base.AppendUvarints(buffer, uint64(*m.Sum))
	}
	return buffer
}

// appendLeaderRuns writes each run of equal leaders once.
func appendLeaderRuns(buffer []byte, leaders []base.NodeID) []byte {
	buffer = base.AppendUvarints(buffer, uint64(len(leaders)))
	for len(leaders) > 0 {
		runLength := 1
		for runLength < len(leaders) && leaders[runLength] == leaders[0] {
			runLength++
		}
		buffer, leaders = base.AppendUvarints(buffer, uint64(leaders[0]), uint64(runLength)), leaders[runLength:]
	}
	return buffer
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

func appendLeaderships(buffer []byte, leaderships []Leadership) []byte {
	buffer = base.AppendUvarints(buffer, uint64(len(leaderships)))
	for _, leadership := range leaderships {
		buffer = base.AppendUvarints(buffer, uint64(leadership.Shard), leadership.Term, leadership.AfterIndex)
	}
	return buffer
}

// DecodeMessage parses the result of Encode. The piece descriptors alias data.
func DecodeMessage(data []byte) (Message, error) {
	decoder := new(base.NewDecoder(data))
	version := decoder.ReadUint8()
	if version != messageVersion && version != legacyMessageVersion {
		return Message{}, fmt.Errorf("barrier message has version %d, expected %d or %d: %w", version, legacyMessageVersion, messageVersion, base.ErrUnknownVersion)
	}
	message := Message{
		Kind:            Kind(decoder.ReadUint8()),
		Attempt:         readAttempt(decoder),
		Round:           uint32(decoder.ReadUvarint()),
		Generation:      base.Generation(decoder.ReadUvarint()),
		HoldTimeout:     readDuration(decoder),
		Time:            readDuration(decoder),
		Origin:          readNode(decoder),
		Incarnation:     decoder.ReadUvarint(),
		Slowest:         Measurement{Node: readNode(decoder), Duration: readDuration(decoder)},
		LongestHold:     Measurement{Node: readNode(decoder), Duration: readDuration(decoder)},
		FirstPieceIndex: readLength(decoder),
		Progress:        Progress{ProcessedBytes: int64(decoder.ReadUvarint()), TotalBytes: int64(decoder.ReadUvarint())},
		IsFinished:      decoder.ReadUvarint() != 0,
		Failure:         Failure{Node: readNode(decoder), Cause: Cause(decoder.ReadBytes()), Detail: string(decoder.ReadBytes())},
		ExportPlan:      append([]byte(nil), decoder.ReadBytes()...),
		Leaderships:     readLeaderships(decoder),
	}
	for count := readLength(decoder); count > 0 && decoder.Err() == nil; count-- {
		message.Assignments = append(message.Assignments, Assignment{
			Node: readNode(decoder), Incarnation: decoder.ReadUvarint(), PieceCount: readLength(decoder), Leaderships: readLeaderships(decoder),
		})
	}
	for count := readLength(decoder); count > 0 && decoder.Err() == nil; count-- {
		message.Pieces = append(message.Pieces, Piece{
			Shard: base.ShardID(decoder.ReadUvarint()), Term: decoder.ReadUvarint(), DeferredBytes: int64(decoder.ReadUvarint()), Descriptor: decoder.ReadBytes(),
		})
	}
	maxKind := KindBatch
	if version == legacyMessageVersion {
		message.Attempt.IsLegacy, maxKind = true, KindRefusal
		message.readLegacyChecksumFields(decoder)
	} else {
		message.readExtension(decoder)
	}
	if message.Kind < KindPrepare || message.Kind > maxKind || decoder.Len() != 0 {
		decoder.Fail("barrier message")
	}
	return message, decoder.Err()
}

func (m *Message) readExtension(decoder *base.Decoder) {
	m.readSum(decoder)
	for count := readLength(decoder); len(m.Leaders) < count && decoder.Err() == nil; {
		leader, runLength := readNode(decoder), readLength(decoder)
		m.Leaders = append(m.Leaders, slices.Repeat([]base.NodeID{leader}, min(runLength, count-len(m.Leaders)))...)
	}
	m.Window, m.HoldDelay, m.HoldAllowance = readWindow(decoder), readDuration(decoder), readDuration(decoder)
	m.NeedsOwnConfirmation, m.IsTimeout = decoder.ReadUvarint() != 0, decoder.ReadUvarint() != 0
	for index := range m.Assignments {
		m.Assignments[index].ClockOffset = ClockOffset{IsKnown: decoder.ReadUint8() != 0, Duration: time.Duration(decoder.ReadVarint())}
	}
	voters := make([]base.ReplicaID, 0, 8)
	for index := range m.Leaderships {
		membership := &m.Leaderships[index].Membership
		membership.HighestReplica = base.ReplicaID(decoder.ReadUvarint())
		for setIndex := range membership.VoterSets {
			voters = voters[:0]
			for range decoder.ReadCount() {
				voters = append(voters, base.NewReplicaID(uint32(decoder.ReadUvarint()), readNode(decoder)))
			}
			// Neighbouring shards mostly have the same voters, and the coordinator decodes every shard twice.
			if previous := m.Leaderships[max(index-1, 0)].Membership.VoterSets[setIndex]; slices.Equal(voters, previous) {
				membership.VoterSets[setIndex] = previous
			} else if len(voters) > 0 {
				membership.VoterSets[setIndex] = slices.Clone(voters)
			}
		}
	}
	if count := decoder.ReadCount(); count > 0 {
		m.LogSequences = make(LogSequences, count)
		for range count {
			node := readNode(decoder)
			m.LogSequences[node] = decoder.ReadUvarint()
		}
	}
	responseCount := decoder.ReadCount()
	m.Responses = slices.Grow(m.Responses, min(responseCount, 64))
	for ; responseCount > 0 && decoder.Err() == nil; responseCount-- {
		encoded := decoder.ReadBytes()
		if m.Kind != KindBatch || len(encoded) < 2 || Kind(encoded[1]) == KindBatch {
			decoder.Fail("nested response")
			return
		}
		response, err := DecodeMessage(encoded)
		if err != nil {
			decoder.Fail("response in a batch")
		}
		m.Responses = append(m.Responses, response)
	}
}

func (m *Message) readSum(decoder *base.Decoder) {
	m.Attempt.Checksum = readChecksumMode(decoder)
	if decoder.ReadUvarint() != 0 {
		m.Sum = new(record.Checksum(decoder.ReadUvarint()))
	}
}

func readNode(decoder *base.Decoder) base.NodeID       { return base.NodeID(decoder.ReadUvarint()) }
func readDuration(decoder *base.Decoder) time.Duration { return time.Duration(decoder.ReadUvarint()) }

func readAttempt(decoder *base.Decoder) AttemptID {
	return AttemptID{Term: decoder.ReadUvarint(), Number: decoder.ReadUvarint(), Coordinator: readNode(decoder), IsRecoveryPoint: decoder.ReadUvarint() != 0}
}

func readChecksumMode(decoder *base.Decoder) ChecksumMode {
	mode := ChecksumMode(decoder.ReadUint8())
	if mode > ChecksumOnly {
		decoder.FailUnknown("checksum mode", uint64(mode))
	}
	return mode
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
	count := decoder.ReadCount()
	leaderships = slices.Grow(leaderships, min(count, base.SlotCount))
	for ; count > 0 && decoder.Err() == nil; count-- {
		leaderships = append(leaderships, Leadership{Shard: base.ShardID(decoder.ReadUvarint()), Term: decoder.ReadUvarint(), AfterIndex: decoder.ReadUvarint()})
	}
	return leaderships
}

// appendLegacyChecksumFields appends nothing for ChecksumNone.
func (m *Message) appendLegacyChecksumFields(buffer []byte) []byte {
	if m.Attempt.Checksum == ChecksumNone {
		return buffer
	}
	buffer = base.AppendUvarints(m.appendSum(buffer), uint64(len(m.Leaders)))
	for _, leader := range m.Leaders {
		buffer = base.AppendUvarints(buffer, uint64(leader))
	}
	return buffer
}

func (m *Message) readLegacyChecksumFields(decoder *base.Decoder) {
	if decoder.Len() == 0 {
		return
	}
	m.readSum(decoder)
	if m.Attempt.Checksum == ChecksumNone {
		decoder.Fail("checksum mode")
	}
	for count := readLength(decoder); count > 0 && decoder.Err() == nil; count-- {
		m.Leaders = append(m.Leaders, readNode(decoder))
	}
}
