package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// ReplyKind is the type of a Reply.
type ReplyKind uint8

// The kinds of replies, with the field of Reply that each uses.
const (
	ReplyNull    ReplyKind = iota
	ReplyStatus            // Bytes, such as "OK"
	ReplyError             // Bytes, starting with the error code
	ReplyInteger           // Integer
	ReplyBulk              // Bytes
	ReplyArray             // Elements, none of which is an array
)

// Reply is the answer to one operation, independent of the protocol version. It is read-only.
type Reply struct {
	Kind     ReplyKind
	Integer  int64
	Bytes    []byte
	Elements []Reply
}

// ReplyOK is the reply "+OK".
var ReplyOK = Reply{Kind: ReplyStatus, Bytes: []byte("OK")}

var (
	replyTypeString    = Reply{Kind: ReplyStatus, Bytes: []byte("string")}
	replyTypeNone      = Reply{Kind: ReplyStatus, Bytes: []byte("none")}
	replyNotInteger    = NewErrorReply("ERR value is not an integer or out of range")
	replyOverflow      = NewErrorReply("ERR increment or decrement would overflow")
	replyValueTooLarge = NewErrorReply("ERR string exceeds maximum allowed size (the value limit is 4 MiB)")
	replyTooLarge      = NewErrorReply("ERR reply exceeds the limit of 64 MiB")
)

// NewErrorReply returns an error reply. text starts with the error code.
func NewErrorReply(text string) Reply { return Reply{Kind: ReplyError, Bytes: []byte(text)} }

func newIntegerReply(value int64) Reply { return Reply{Kind: ReplyInteger, Integer: value} }

func newBooleanReply(value bool) Reply {
	if value {
		return newIntegerReply(1)
	}
	return newIntegerReply(0)
}

func appendReply(buffer []byte, reply *Reply) []byte {
	buffer = append(buffer, byte(reply.Kind))
	switch reply.Kind {
	case ReplyStatus, ReplyError, ReplyBulk:
		buffer = base.AppendBytes(buffer, reply.Bytes)
	case ReplyInteger:
		buffer = binary.AppendVarint(buffer, reply.Integer)
	case ReplyArray:
		buffer = binary.AppendUvarint(buffer, uint64(len(reply.Elements)))
		for index := range reply.Elements {
			buffer = appendReply(buffer, &reply.Elements[index])
		}
	}
	return buffer
}

// DecodeReplies appends the replies in the Payload of a result with StatusDone to replies. They
// alias payload.
func DecodeReplies(replies []Reply, payload []byte) ([]Reply, error) {
	decoder := base.NewDecoder(payload)
	for decoder.Len() > 0 {
		replies = append(replies, readReply(&decoder, true))
	}
	return replies, decoder.Err()
}

func readReply(decoder *base.Decoder, allowsArray bool) Reply {
	reply := Reply{Kind: ReplyKind(decoder.ReadUint8())}
	switch {
	case reply.Kind == ReplyNull:
	case reply.Kind == ReplyStatus || reply.Kind == ReplyError || reply.Kind == ReplyBulk:
		reply.Bytes = decoder.ReadBytes()
	case reply.Kind == ReplyInteger:
		reply.Integer = decoder.ReadVarint()
	case reply.Kind == ReplyArray && allowsArray:
		reply.Elements = make([]Reply, decoder.ReadCount())
		for index := range reply.Elements {
			reply.Elements[index] = readReply(decoder, false)
		}
	default:
		decoder.Fail("reply kind")
	}
	return reply
}
