package contents

import (
	"encoding/base64"
	"encoding/binary"
	"io"
	"iter"
	"math/bits"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// outputBufferBytes is the amount of lines that a worker collects before it writes them.
	outputBufferBytes = 128 << 10
	// timeLayout is RFC 3339 with nanoseconds. maxTimeMillis is the last time that it can express.
	timeLayout    = "2006-01-02T15:04:05.000000000Z07:00"
	maxTimeMillis = 253402300799999
)

// AppendJSON appends entry to buffer as a JSON object, in the format of Dump.
func (e Entry) AppendJSON(buffer []byte) []byte {
	buffer = appendBytesField(append(buffer, '{'), "key", e.Key)
	return append(appendValueFields(append(buffer, ','), e), '}')
}

// AppendKeyField appends the field of key as in Dump.
func AppendKeyField(buffer, key []byte) []byte { return appendBytesField(buffer, "key", key) }

// AppendValueObject appends an object with the fields of value as in Dump, or null for nil.
func AppendValueObject(buffer []byte, value *record.Value) []byte {
	if value == nil {
		return append(buffer, "null"...)
	}
	return append(appendValueFields(append(buffer, '{'), Entry{Value: value.Data, ExpiresAtMillis: value.ExpiresAtMillis}), '}')
}

func appendValueFields(buffer []byte, entry Entry) []byte {
	buffer = appendBytesField(buffer, "value", entry.Value)
	if entry.ExpiresAtMillis == 0 {
		return buffer
	}
	buffer = append(buffer, `,"expires_at":"`...)
	buffer = append(appendExpiryTime(buffer, entry), '"')
	if entry.ExpiresAtMillis > maxTimeMillis {
		buffer = strconv.AppendInt(append(buffer, `,"expires_at_ms":`...), entry.ExpiresAtMillis, 10)
	}
	return buffer
}

func appendExpiryTime(buffer []byte, entry Entry) []byte {
	return time.UnixMilli(min(entry.ExpiresAtMillis, maxTimeMillis)).UTC().AppendFormat(buffer, timeLayout)
}

// appendBytesField appends the field name if data is UTF-8, and otherwise the field name_base64.
func appendBytesField(buffer []byte, name string, data []byte) []byte {
	buffer = append(append(buffer, '"'), name...)
	if !utf8.Valid(data) {
		return append(base64.StdEncoding.AppendEncode(append(buffer, `_base64":"`...), data), '"')
	}
	return append(appendEscaped(append(buffer, `":"`...), data), '"')
}

// appendEscaped appends text as the contents of a JSON string, eight bytes at a time.
func appendEscaped(buffer, text []byte) []byte {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for len(text) > 0 {
		if len(text) >= 8 {
			// The lowest high bit of (word - n*ones) &^ word marks the first byte of word below n.
			word := binary.LittleEndian.Uint64(text)
			quotes, backslashes := word^('"'*ones), word^('\\'*ones)
			marks := ((word-' '*ones)&^word | (quotes-ones)&^quotes | (backslashes-ones)&^backslashes) & highBits
			buffer = binary.LittleEndian.AppendUint64(buffer, word)
			if marks == 0 {
				text = text[8:]
				continue
			}
			plainLength := bits.TrailingZeros64(marks) / 8
			buffer, text = buffer[:len(buffer)-8+plainLength], text[plainLength:]
		}
		const hexDigits = "0123456789abcdef"
		switch character := text[0]; {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', character)
		case character >= ' ':
			buffer = append(buffer, character)
		case character == '\n':
			buffer = append(buffer, `\n`...)
		default:
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		}
		text = text[1:]
	}
	return buffer
}

// lineWriter lets concurrent workers write whole lines to one output.
type lineWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

// endLine appends a newline to lines, and writes them if they fill the buffer. It returns the
// unwritten lines.
func (w *lineWriter) endLine(lines []byte) ([]byte, error) {
	lines = append(lines, '\n')
	if len(lines) < outputBufferBytes {
		return lines, nil
	}
	return lines[:0], w.write(lines)
}

// writeChanges writes the line, if any, that appendLine appends for each of changes.
func (w *lineWriter) writeChanges(changes iter.Seq[*Change], appendLine func(lines []byte, change *Change) []byte) (err error) {
	var lines []byte
	for change := range changes {
		length := len(lines)
		if lines = appendLine(lines, change); len(lines) > length {
			lines, err = w.endLine(lines)
		}
		if err != nil {
			return err
		}
	}
	return w.write(lines)
}

func (w *lineWriter) write(lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, err := w.output.Write(lines)
	return err
}
