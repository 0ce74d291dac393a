package resp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
)

// Kind is the type of a value, represented by its first byte on the wire.
type Kind byte

// The value types that Stillpoint sends.
const (
	KindSimpleString   Kind = '+'
	KindError          Kind = '-'
	KindInteger        Kind = ':'
	KindBulkString     Kind = '$'
	KindVerbatimString Kind = '='
	KindNull           Kind = '_' // also the null string and the null array of Version2
	KindArray          Kind = '*'
	KindSet            Kind = '~'
	KindMap            Kind = '%'
)

const (
	replyBufferBytes = 64 << 10
	maxReplyDepth    = 16
)

// Reply is one decoded value.
type Reply struct {
	Kind     Kind
	Integer  int64
	Text     []byte  // of a string or an error
	Elements []Reply // of an array, a set, or a map with keys and values alternating
}

// HasErrorCode reports whether the reply is an error whose first word is code.
func (r Reply) HasErrorCode(code string) bool {
	word, _, _ := bytes.Cut(r.Text, []byte(" "))
	return r.Kind == KindError && string(word) == code
}

// String formats the reply unambiguously, for example *[+OK :1 "value" _].
func (r Reply) String() string {
	switch r.Kind {
	case KindSimpleString, KindError, KindNull:
		return string(r.Kind) + string(r.Text)
	case KindInteger:
		return fmt.Sprintf(":%d", r.Integer)
	case KindBulkString, KindVerbatimString:
		return fmt.Sprintf("%q", r.Text)
	}
	elements := make([]string, len(r.Elements))
	for index, element := range r.Elements {
		elements[index] = element.String()
	}
	return fmt.Sprintf("%c[%s]", r.Kind, strings.Join(elements, " "))
}

// ReplyReader decodes the replies of a server in either protocol version.
type ReplyReader struct {
	source *bufio.Reader
	text   []byte // backs the Text fields of the current reply
}

// NewReplyReader returns a reader that buffers source.
func NewReplyReader(source io.Reader) *ReplyReader {
	return &ReplyReader{source: bufio.NewReaderSize(source, replyBufferBytes)}
}

// ReadReply blocks until one whole reply has arrived. An error reply is a Reply of KindError, not
// an error. Text fields are valid until the next call. Scalar replies need no allocation.
func (r *ReplyReader) ReadReply() (Reply, error) {
	r.text = r.text[:0]
	return r.readValue(0)
}

func (r *ReplyReader) readValue(depth int) (Reply, error) {
	line, err := r.source.ReadSlice('\n')
	if err != nil {
		return Reply{}, err
	}
	if len(line) < 3 || line[len(line)-2] != '\r' {
		return Reply{}, fmt.Errorf("%w: malformed reply line %.40q", ErrProtocol, line)
	}
	kind, content := Kind(line[0]), line[1:len(line)-2]
	switch kind {
	case KindNull:
		return Reply{Kind: kind}, nil
	case KindSimpleString, KindError:
		r.text = append(r.text, content...)
		return Reply{Kind: kind, Text: slices.Clip(r.text[len(r.text)-len(content):])}, nil
	}
	number, ok := base.ParseInteger(content)
	isLength := ok && 0 <= number && number <= MaxRequestBytes
	switch {
	case ok && kind == KindInteger:
		return Reply{Kind: kind, Integer: number}, nil
	case ok && number == -1 && (kind == KindBulkString || kind == KindArray):
		return Reply{Kind: KindNull}, nil
	case isLength && (kind == KindBulkString || kind == KindVerbatimString):
		return r.readString(kind, int(number))
	case isLength && (kind == KindArray || kind == KindSet):
		return r.readElements(kind, int(number), depth)
	case isLength && kind == KindMap:
		return r.readElements(kind, 2*int(number), depth)
	}
	return Reply{}, fmt.Errorf("%w: unsupported reply line %.40q", ErrProtocol, line)
}

func (r *ReplyReader) readString(kind Kind, length int) (Reply, error) {
	start := len(r.text)
	end := start + length
	r.text = slices.Grow(r.text, length+2)[:end+2]
	if _, err := io.ReadFull(r.source, r.text[start:]); err != nil {
		return Reply{}, err
	}
	if string(r.text[end:]) != "\r\n" {
		return Reply{}, fmt.Errorf("%w: string of %d bytes does not end with CRLF", ErrProtocol, length)
	}
	return Reply{Kind: kind, Text: r.text[start:end:end]}, nil
}

func (r *ReplyReader) readElements(kind Kind, count, depth int) (Reply, error) {
	if depth == maxReplyDepth {
		return Reply{}, fmt.Errorf("%w: reply nesting exceeds %d levels", ErrProtocol, maxReplyDepth)
	}
	reply := Reply{Kind: kind}
	for range count {
		element, err := r.readValue(depth + 1)
		if err != nil {
			return Reply{}, err
		}
		reply.Elements = append(reply.Elements, element)
	}
	return reply, nil
}
