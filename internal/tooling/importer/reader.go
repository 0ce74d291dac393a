// Package importer loads JSON Lines, a JSON array, CSV or the strings of an RDB file into a cluster.
package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/text/transform"
)

const (
	// maxRecordBytes admits the largest key and value with every byte escaped as \u00XX.
	maxRecordBytes = 32 << 20
	bufferBytes    = 64 << 10
)

// ErrUnsupported marks a key that Stillpoint cannot store. Reading can continue after it.
var ErrUnsupported = errors.New("not imported")

// Position locates a record in its input, such as line 3.
type Position struct {
	Unit   string
	Number int
}

func (p Position) String() string { return fmt.Sprintf("%s %d", p.Unit, p.Number) }

// Record is one key of the input.
type Record struct {
	Position   Position
	Key, Value string
	// ExpiresAtMillis is a Unix time, or 0 if the key does not expire.
	ExpiresAtMillis int64
}

// decoder reads one format.
type decoder interface {
	// decodeRecord returns io.EOF only at the end of a complete input.
	decodeRecord() (Record, error)
	// getPosition locates the last result of decodeRecord.
	getPosition() Position
}

// Reader decodes and validates records. It recognizes the format by the first bytes.
type Reader struct {
	input    io.Reader
	timeZone *time.Location
	decoder  decoder
}

// NewReader reads text as UTF-8, or in the encoding that a byte-order mark names. timeZone applies
// to times without a zone, which are refused if it is nil.
func NewReader(input io.Reader, timeZone *time.Location) *Reader {
	return &Reader{input: input, timeZone: timeZone}
}

// ReadRecord returns io.EOF after the last record. Other errors name the position.
func (r *Reader) ReadRecord() (Record, error) {
	if r.decoder == nil {
		selected, err := selectDecoder(r.input, r.timeZone)
		if err != nil {
			return Record{}, err
		}
		r.decoder = selected
	}
	record, err := r.decoder.decodeRecord()
	record.Position = r.decoder.getPosition()
	if err != nil && !errors.Is(err, io.EOF) {
		return Record{}, fmt.Errorf("%v: %w", record.Position, err)
	}
	return record, err
}

func selectDecoder(input io.Reader, timeZone *time.Location) (decoder, error) {
	raw := bufio.NewReaderSize(input, bufferBytes)
	signature, err := raw.Peek(rdbSignatureBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if rdbSignaturePattern.Match(signature) {
		return newRDBDecoder(raw), nil
	}
	text := bufio.NewReaderSize(transform.NewReader(raw, newTextDecoder(signature)), bufferBytes)
	start, err := text.Peek(bufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	start = bytes.TrimSpace(start)
	switch {
	case len(start) == 0 && err != nil:
		return nil, errors.New("the input is empty")
	case len(start) == 0 || start[0] == '{':
		return newLineDecoder(text, timeZone), nil
	case start[0] == '[':
		return newArrayDecoder(text, timeZone)
	case hasCRLineEnds(start):
		return nil, errors.New("the CSV header ends with a CR alone; save the file with LF or CRLF line ends")
	}
	return newCSVDecoder(text, findDelimiter(start), timeZone)
}

// recordLimiter fails once maxRecordBytes have been read since its user last reset byteCount.
type recordLimiter struct {
	input     io.Reader
	byteCount int
}

func (l *recordLimiter) Read(buffer []byte) (int, error) {
	if l.byteCount > maxRecordBytes {
		return 0, errRecordTooLong
	}
	byteCount, err := l.input.Read(buffer[:min(len(buffer), bufferBytes)])
	l.byteCount += byteCount
	return byteCount, err
}
