package txn

import (
	"encoding/binary"
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// packetVersion is the first byte of a packet. Messages follow it up to the end.
const packetVersion = 2

// maxPrefetchBytes is the length of a sequential read after which the processor prefetches by itself.
const maxPrefetchBytes = 1 << 10

type messageKind uint8

const (
	// The coordinator, or the middle shard of a linear attempt, asks for a vote.
	messagePrepare messageKind = iota + 1
	messageWrite
	// messageForward has the fields of the messageWrite that the middle shard sends after its own grant.
	messageForward
	messageRefuse
	messageVote
	// messageLastVote answers the messageWrite of a middle shard.
	messageLastVote
	// The coordinator announces the outcome, and later releases the vote. Only a commit is acknowledged.
	messageCommit
	messageAcknowledge
	messageAbort
	messageRelease
	// A participant asks the home about an attempt. The home may query the votes, which logs nothing.
	messageInquire
	messageAnswer
	messageQuery
	messageQueryResult
	// One round of a read-only transaction on one shard.
	messageRead
	messageReadResult
	messageEndRead
	// A node asks every shard about its oldest vote before it retires ids.
	messageVoteIndexRequest
	messageVoteIndex
	messageKindLimit
)

// getRole returns the role that receives the messages of kind k.
func (k messageKind) getRole() roleIndex {
	switch k {
	case messageVote, messageAcknowledge, messageInquire, messageQueryResult, messageReadResult:
		return roleCoordinator
	default:
		return roleParticipant
	}
}

// findPacketRole returns the role that receives all messages of packet.
func findPacketRole(packet []byte) roleIndex {
	if len(packet) < 2 {
		return roleParticipant
	}
	return messageKind(packet[1]).getRole()
}

// field is a set of the optional fields of a message.
type field uint16

const (
	fieldKey field = 1 << iota
	fieldID
	fieldOperations
	fieldMiddle
	fieldResult
	fieldInquiry
	fieldExchange
)

var fieldsByKind = [messageKindLimit]field{
	messagePrepare:          fieldKey | fieldID | fieldOperations,
	messageForward:          fieldKey | fieldID | fieldOperations,
	messageWrite:            fieldKey | fieldID | fieldOperations | fieldMiddle,
	messageRefuse:           fieldKey | fieldID,
	messageVote:             fieldKey | fieldResult,
	messageLastVote:         fieldKey | fieldResult | fieldMiddle,
	messageCommit:           fieldKey | fieldID,
	messageAcknowledge:      fieldKey,
	messageAbort:            fieldKey | fieldID,
	messageRelease:          fieldKey,
	messageInquire:          fieldKey | fieldID | fieldInquiry,
	messageAnswer:           fieldKey | fieldID | fieldInquiry,
	messageQuery:            fieldKey | fieldID | fieldInquiry,
	messageQueryResult:      fieldKey | fieldID | fieldInquiry | fieldResult,
	messageRead:             fieldExchange | fieldOperations,
	messageReadResult:       fieldExchange | fieldResult,
	messageEndRead:          fieldExchange,
	messageVoteIndexRequest: fieldExchange,
	messageVoteIndex:        fieldExchange,
}

type messageFlags uint8

const (
	// flagBroadcast marks a request that is sent to all replicas. Only the leader answers.
	flagBroadcast messageFlags = 1 << iota
	// flagRelayed marks a vote whose sender does not lead the shard that voted.
	flagRelayed
	// flagCommitted and flagAborted give the outcome in an answer. flagFinal adds that the attempt is
	// no longer staged, so its vote can be released.
	flagCommitted
	flagAborted
	flagFinal
	// flagUnchanged reports, after a quorum check, that there is no vote or that a read has its old version.
	flagUnchanged
	// flagReformedHome marks a request of a home that `shard recover` may have set back to an older state.
	flagReformedHome
	// flagAwaitsForward marks a messagePrepare whose grant is forwarded instead of reported.
	flagAwaitsForward
	knownFlags = 1<<iota - 1
)

// These flags need base.FeatureFollowerQueries. They use the bits of flags that their messages never have.
const (
	// flagFollowers marks a messageQuery that followers answer too, and the messageQueryResult of a follower.
	flagFollowers = flagRelayed
	// flagOutsideCuts is kv.Pending.IsOutsideCuts in a messageInquire.
	flagOutsideCuts = flagUnchanged
)

// refusal says why a request has no result.
type refusal uint8

const (
	refusalNone refusal = iota
	refusalNotLeader
	// refusalRetry means that a command may or may not have been applied.
	refusalRetry
	refusalDiskFull
	refusalLoading
	refusalUndecided
	// refusalTooLarge means that the values of a read need the byteLimit in the reply.
	refusalTooLarge
	refusalLimit
)

func classifyError(err error) refusal {
	switch {
	case err == nil:
		return refusalNone
	case errors.Is(err, multiraft.ErrNotLeader):
		return refusalNotLeader
	case errors.Is(err, multiraft.ErrDiskFull):
		return refusalDiskFull
	case errors.Is(err, kv.ErrUndecided):
		return refusalUndecided
	default:
		return refusalRetry
	}
}

// grant names a vote of a participant.
type grant struct {
	group    base.GroupID
	sequence uint64
}

// inquiry says who asks about the vote of a participant. probeNumber is 0 unless a read waits for the answer.
type inquiry struct {
	node                    base.NodeID
	vote                    grant
	probeNumber, probeIndex uint64
}

// exchange holds the fields of read-only transactions and of the requests for vote indexes.
type exchange struct {
	number, round, version, holdMillis, byteLimit uint64
	appliedIndex, oldestVoteIndex                 uint64
}

type message struct {
	kind    messageKind
	flags   messageFlags
	refusal refusal
	// group is the shard whose leader handles a request, or has sent a reply.
	group          base.GroupID
	key            kv.AttemptKey
	id, operations []byte
	predecessors   []kv.AttemptKey
	// writeSet is kv.Action.WriteSet.
	writeSet []byte
	// middle is set if the middle shard of a linear attempt has sent the request, and receives the vote.
	middle  grant
	result  kv.Result
	inquiry inquiry
	exchange
}

// writeSetFlag is set in the first byte of an encoded request for a vote that has a writeSet.
const writeSetFlag = 0x80

func appendMessage(buffer []byte, sent *message) []byte {
	buffer = append(buffer, byte(sent.kind))
	if len(sent.writeSet) > 0 {
		buffer[len(buffer)-1] |= writeSetFlag
		buffer = base.AppendBytes(buffer, sent.writeSet)
	}
	buffer = binary.AppendUvarint(append(buffer, byte(sent.flags), byte(sent.refusal)), uint64(sent.group))
	fields := fieldsByKind[sent.kind]
	if fields&fieldKey != 0 {
		buffer = kv.AppendAttemptKey(buffer, sent.key)
	}
	if fields&fieldID != 0 {
		buffer = base.AppendBytes(buffer, sent.id)
	}
	if fields&fieldOperations != 0 {
		buffer = kv.AppendAttemptKeys(kv.AppendOperationsField(buffer, sent.operations, sent.writeSet), sent.predecessors)
	}
	if fields&fieldMiddle != 0 {
		buffer = base.AppendUvarints(buffer, uint64(sent.middle.group), sent.middle.sequence)
	}
	if fields&fieldResult != 0 {
		buffer = kv.AppendResult(buffer, sent.result)
	}
	if asked := &sent.inquiry; fields&fieldInquiry != 0 {
		buffer = base.AppendUvarints(buffer, uint64(asked.node), uint64(asked.vote.group), asked.vote.sequence, asked.probeNumber, asked.probeIndex)
	}
	if fields&fieldExchange != 0 {
		buffer = base.AppendUvarints(buffer, sent.number, sent.round, sent.version, sent.holdMillis, sent.byteLimit, sent.appliedIndex, sent.oldestVoteIndex)
	}
	return buffer
}

// messageWindow holds consecutive messages of a packet, so that the cache misses of their handlers can overlap.
type messageWindow [16]message

// decodePacket calls handle for each message, up to the first malformed one, and prefetch a little
// earlier. The message is valid during the call, and its byte slices alias packet.
func (w *messageWindow) decodePacket(packet []byte, prefetch, handle func(*message)) error {
	cpucache.PrefetchElements(packet, maxPrefetchBytes)
	decoder, receiver := base.NewDecoder(packet), findPacketRole(packet)
	decoder.ReadVersion("transaction packet", packetVersion)
	for decoder.Len() > 0 {
		count := 0
		for ; count < len(w) && decoder.Len() > 0; count++ {
			w[count].read(&decoder)
			if w[count].kind.getRole() != receiver {
				decoder.Fail("receiving role")
			}
			if decoder.Err() != nil {
				break
			}
			prefetch(&w[count])
		}
		for index := range count {
			handle(&w[index])
		}
		clear(w[:count])
	}
	return decoder.Err()
}

func (m *message) read(decoder *base.Decoder) {
	*m = message{kind: messageKind(decoder.ReadUint8())}
	if m.kind >= messagePrepare|writeSetFlag && m.kind <= messageForward|writeSetFlag {
		m.kind, m.writeSet = m.kind&^writeSetFlag, decoder.ReadBytes()
	}
	m.flags, m.refusal, m.group = messageFlags(decoder.ReadFlags("transaction message flag", knownFlags)), refusal(decoder.ReadUint8()), base.GroupID(decoder.ReadUvarint())
	if m.kind == 0 || m.kind >= messageKindLimit || m.refusal >= refusalLimit {
		decoder.FailUnknown("transaction message kind and refusal", uint64(m.kind)<<8|uint64(m.refusal))
		return
	}
	fields := fieldsByKind[m.kind]
	if fields&fieldKey != 0 {
		m.key = kv.ReadAttemptKey(decoder)
	}
	if fields&fieldID != 0 {
		m.id = decoder.ReadBytes()
	}
	if fields&fieldOperations != 0 {
		m.operations, m.predecessors = kv.ReadOperationsField(decoder, m.writeSet), kv.ReadAttemptKeys(decoder)
	}
	if fields&fieldMiddle != 0 {
		m.middle = readGrant(decoder)
	}
	if fields&fieldResult != 0 {
		m.result = kv.ReadResult(decoder)
	}
	if fields&fieldInquiry != 0 {
		m.inquiry = inquiry{node: base.NodeID(decoder.ReadUvarint()), vote: readGrant(decoder), probeNumber: decoder.ReadUvarint(), probeIndex: decoder.ReadUvarint()}
	}
	if fields&fieldExchange != 0 {
		for _, field := range []*uint64{&m.number, &m.round, &m.version, &m.holdMillis, &m.byteLimit, &m.appliedIndex, &m.oldestVoteIndex} {
			*field = decoder.ReadUvarint()
		}
	}
	m.validate(decoder)
}

func readGrant(decoder *base.Decoder) grant {
	return grant{group: base.GroupID(decoder.ReadUvarint()), sequence: decoder.ReadUvarint()}
}

// validate rejects a message whose action would reach the system group, or stop the replicas of a shard.
func (m *message) validate(decoder *base.Decoder) {
	if m.group.Shard() == 0 {
		decoder.Fail("shard")
	}
	if (m.kind <= messageRefuse && m.key.Coordinator == 0) || (fieldsByKind[m.kind]&fieldID != 0 && m.key.Slot != base.ComputeSlot(m.id)) {
		decoder.Fail("attempt key")
	}
	if m.kind <= messageForward {
		if err := kv.ValidateOperations(m.operations); err != nil {
			decoder.FailWith(err)
		}
	}
}
