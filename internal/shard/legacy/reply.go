package legacy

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
