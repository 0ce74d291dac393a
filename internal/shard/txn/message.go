package txn

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// packetVersion is the first byte of a packet. Messages follow it up to the end.
const packetVersion = 1

type messageKind uint8

// The kinds of messages, with the fields that each uses beside group.
const (
	messagePrepare  messageKind = 1 // job, mode, id, steps
	messageResolve  messageKind = 2 // job (zero for no reply), target, committedSequence
	messageRecover  messageKind = 3 // target, id, participant
	messagePrepared messageKind = 4 // job, refusal, result
	messageResolved messageKind = 5 // job, refusal
)

// refusal says why a participant has no result.
type refusal uint8

const (
	refusalNone refusal = iota
	refusalNotLeader
	// refusalRetry means that the command may or may not have been applied.
	refusalRetry
	refusalDiskFull
)

type message struct {
	kind        messageKind
	isBroadcast bool
	// group is the shard whose leader handles a request, or has sent a reply.
	group base.GroupID
	// job is the sender's current attempt, which a reply repeats.
	job kv.AttemptKey
	// target is the attempt to resolve or recover. For a resent transaction, it differs from job.
	target            kv.AttemptKey
	committedSequence uint64
	mode              kv.PrepareMode
	id, steps         []byte
	// participant is the shard that holds the orphan.
	participant base.GroupID
	refusal     refusal
	result      kv.Result
}

func appendMessage(buffer []byte, sent *message) []byte {
	var isBroadcast byte
	if sent.isBroadcast {
		isBroadcast = 1
	}
	buffer = binary.AppendUvarint(append(buffer, byte(sent.kind), isBroadcast), uint64(sent.group))
	buffer = kv.AppendAttemptKey(buffer, sent.job)
	switch sent.kind {
	case messagePrepare:
		return base.AppendBytes(base.AppendBytes(append(buffer, byte(sent.mode)), sent.id), sent.steps)
	case messageResolve:
		return binary.AppendUvarint(kv.AppendAttemptKey(buffer, sent.target), sent.committedSequence)
	case messageRecover:
		return binary.AppendUvarint(base.AppendBytes(kv.AppendAttemptKey(buffer, sent.target), sent.id), uint64(sent.participant))
	default:
		return kv.AppendResult(append(buffer, byte(sent.refusal)), sent.result)
	}
}

// decodePacket calls handle for each message, up to the first malformed one. The message is valid
// during the call, and its byte slices alias packet.
func decodePacket(packet []byte, handle func(*message)) error {
	decoder := base.NewDecoder(packet)
	if decoder.ReadUint8() != packetVersion {
		decoder.Fail("transaction packet version")
	}
	var received message
	for decoder.Len() > 0 {
		if received = readMessage(&decoder); decoder.Err() == nil {
			handle(&received)
		}
	}
	return decoder.Err()
}

func readMessage(decoder *base.Decoder) message {
	received := message{
		kind: messageKind(decoder.ReadUint8()), isBroadcast: decoder.ReadUint8() != 0,
		group: readShardGroup(decoder), job: kv.ReadAttemptKey(decoder),
	}
	switch received.kind {
	case messagePrepare:
		received.mode, received.id, received.steps = kv.PrepareMode(decoder.ReadUint8()), decoder.ReadBytes(), decoder.ReadBytes()
		if received.mode != kv.PrepareNoWait && received.mode != kv.PrepareWait {
			decoder.Fail("prepare mode")
		}
		if kv.ValidateSteps(received.steps) != nil {
			decoder.Fail("transaction operations")
		}
	case messageResolve:
		received.target, received.committedSequence = kv.ReadAttemptKey(decoder), decoder.ReadUvarint()
	case messageRecover:
		received.target, received.id, received.participant = kv.ReadAttemptKey(decoder), decoder.ReadBytes(), readShardGroup(decoder)
	case messagePrepared, messageResolved:
		received.refusal, received.result = refusal(decoder.ReadUint8()), kv.ReadResult(decoder)
	default:
		decoder.Fail("transaction message kind")
	}
	return received
}

// readShardGroup keeps the commands of this package out of the system group.
func readShardGroup(decoder *base.Decoder) base.GroupID {
	group := base.GroupID(decoder.ReadUvarint())
	if group.Shard() == 0 {
		decoder.Fail("shard")
	}
	return group
}
