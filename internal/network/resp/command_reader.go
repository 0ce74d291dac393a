package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
)

const (
	// MaxRequestBytes limits the encoded size of one request.
	MaxRequestBytes = 16 << 20
	// MaxArgumentCount limits the number of arguments of one request.
	MaxArgumentCount = 1 << 20

	maxInlineBytes       = 64 << 10
	maxHeaderBytes       = 32
	maxShortHeaderDigits = 5
	// maxDiscardedBytes limits a bulk string that is skipped. A longer one is a protocol error.
	maxDiscardedBytes = 512 << 20

	initialBufferBytes = 4 << 10
	// retainedBufferBytes is the size to which the buffer grows for pipelined small requests.
	retainedBufferBytes = 128 << 10
	// argumentOverheadBytes is the size of one span and one slice header.
	argumentOverheadBytes = 32
)

// ErrProtocol marks input after which the stream cannot be parsed. The text is Valkey's.
var ErrProtocol = errors.New("Protocol error") //nolint:staticcheck // clients match this capitalization

// ErrRequestTooLarge reports a request that exceeds a limit. The reader discards the rest of that
// request without storing it, and continues with the next.
var ErrRequestTooLarge = errors.New("request too large")

// span is an argument's position relative to the start of its request.
type span struct{ start, end int32 }

// CommandReader parses requests incrementally and without copying. It examines each byte once,
// and its memory grows with the bytes received, never with a length that a header announces.
type CommandReader struct {
	// MaxRequestBytes may be lowered, for example until the client has authenticated.
	MaxRequestBytes int

	buffer       []byte // received bytes
	requestStart int    // offset in buffer of the current request
	position     int    // offset in buffer of the first unparsed byte

	remainingArgumentCount int // 0 between requests
	remainingBulkBytes     int // including the CRLF; 0 if a header comes next
	isDiscarding           bool
	isMemoryLow            bool
	spans                  []span
	arguments              [][]byte
}

// NewCommandReader returns a reader with the default limits.
func NewCommandReader() *CommandReader {
	return &CommandReader{MaxRequestBytes: MaxRequestBytes, buffer: make([]byte, 0, initialBufferBytes)}
}

// GetMemoryBytes returns the size of the reader's buffers beyond their initial size.
func (r *CommandReader) GetMemoryBytes() int {
	return cap(r.buffer) - initialBufferBytes + cap(r.spans)*argumentOverheadBytes
}

// GetAnnouncedBytes returns the memory that an incomplete request will take, as far as its headers have told it.
func (r *CommandReader) GetAnnouncedBytes() int {
	if r.isDiscarding {
		return 0
	}
	argumentCount := min(len(r.spans)+r.remainingArgumentCount, r.MaxRequestBytes/len("$0\r\n\r\n"))
	return max(r.position+r.remainingBulkBytes, len(r.buffer)) - r.requestStart + argumentCount*argumentOverheadBytes
}

// PeekName returns the first argument of an incomplete request. hasName is false until it has arrived,
// unless its header shows that it is too long for a command name.
func (r *CommandReader) PeekName() (name []byte, hasName bool) {
	if len(r.spans) == 0 || r.isDiscarding || r.remainingArgumentCount == 0 {
		return nil, r.remainingBulkBytes > maxHeaderBytes
	}
	return r.buffer[r.requestStart:][r.spans[0].start:r.spans[0].end], true
}

// DiscardRequest makes the reader skip the rest of an incomplete request. It returns false if there
// is none, or if it is an inline request.
func (r *CommandReader) DiscardRequest() bool {
	if r.remainingArgumentCount == 0 || r.isDiscarding {
		return false
	}
	r.isDiscarding, r.spans, r.arguments = true, nil, nil
	return true
}

// GetUnparsedBytes returns the amount of buffered input behind the last request.
func (r *CommandReader) GetUnparsedBytes() int { return len(r.buffer) - r.position }

// ShrinkBuffers releases the memory that earlier large requests took, and invalidates the arguments
// that Next returned. While isMemoryLow, the buffer holds little more than the incomplete request.
func (r *CommandReader) ShrinkBuffers(isMemoryLow bool) {
	r.isMemoryLow = isMemoryLow
	if r.isDiscarding {
		r.requestStart = r.position
	}
	if capacity := max(2*(len(r.buffer)-r.requestStart), r.getRetainedBytes()); cap(r.buffer) > capacity {
		r.moveRequest(capacity)
	}
	if cap(r.spans) > max(4*len(r.spans), r.getRetainedBytes()/4/argumentOverheadBytes) {
		r.spans, r.arguments = slices.Clone(r.spans), nil
	}
}

func (r *CommandReader) getRetainedBytes() int {
	if r.isMemoryLow {
		return initialBufferBytes
	}
	return retainedBufferBytes
}

// Fill reads from source once. It invalidates the arguments that Next returned.
func (r *CommandReader) Fill(source io.Reader) error {
	r.prepareBuffer()
	count, err := source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer = r.buffer[:len(r.buffer)+count]
	if count > 0 {
		return nil
	}
	return err
}

// prepareBuffer moves the current request to the start of a buffer that has free capacity.
func (r *CommandReader) prepareBuffer() {
	r.ShrinkBuffers(r.isMemoryLow)
	capacity, retainedBytes := cap(r.buffer), r.getRetainedBytes()
	switch {
	case len(r.buffer)-r.requestStart == capacity:
		// Double, but not far beyond the end of a long argument.
		argumentEnd := r.position + r.remainingBulkBytes + retainedBytes
		capacity = min(2*capacity, max(argumentEnd, capacity+capacity/4), MaxRequestBytes+retainedBufferBytes)
	case len(r.buffer) == capacity && capacity < retainedBytes:
		capacity = min(2*capacity, retainedBytes)
	}
	r.moveRequest(capacity)
}

// moveRequest moves the current request to the start of a buffer with capacity.
func (r *CommandReader) moveRequest(capacity int) {
	unread := r.buffer[r.requestStart:]
	if capacity != cap(r.buffer) {
		memory.WaitForCollection(int64(capacity))
		r.buffer = append(make([]byte, 0, capacity), unread...)
		clear(r.arguments[:cap(r.arguments)])
	} else if r.requestStart > 0 {
		r.buffer = append(r.buffer[:0], unread...)
	}
	r.position -= r.requestStart
	r.requestStart = 0
}

// Next returns the arguments of the next complete request, or nil if Fill must be called first.
// The outer slice is valid until the next call of Next, and the bytes until the next call of Fill.
// An error wraps ErrRequestTooLarge or ErrProtocol; after the latter, Next must not be called.
func (r *CommandReader) Next() ([][]byte, error) {
	for {
		if r.remainingArgumentCount == 0 {
			r.requestStart, r.isDiscarding, r.spans = r.position, false, r.spans[:0]
			if r.position == len(r.buffer) {
				return nil, nil
			}
			if r.parseSmallRequest() {
				return r.arguments, nil
			}
			if r.buffer[r.position] != byte(KindArray) {
				if isComplete, err := r.parseInlineRequest(); !isComplete {
					return nil, err
				}
			} else if isComplete, err := r.parseArrayHeader(); !isComplete {
				return nil, err
			}
		}
		for r.remainingArgumentCount > 0 {
			if isComplete, err := r.parseArgument(); !isComplete {
				return nil, err
			}
		}
		if len(r.spans) > 0 && !r.isDiscarding {
			return r.finishRequest(), nil
		}
	}
}

// parseSmallRequest consumes the next request in one pass, if it is complete, valid and small. Otherwise it
// consumes nothing, and leaves the request to the incremental parser.
func (r *CommandReader) parseSmallRequest() bool {
	input := r.buffer[r.position:min(len(r.buffer), r.position+r.MaxRequestBytes)]
	count, offset := parseShortHeader(input, KindArray)
	if count == 0 || count > cap(r.arguments) {
		return false
	}
	arguments := r.arguments[:count]
	for index := range arguments {
		length, headerBytes := parseShortHeader(input[offset:], KindBulkString)
		end := offset + headerBytes + length
		if headerBytes == 0 || end+2 > len(input) || input[end] != '\r' || input[end+1] != '\n' {
			return false
		}
		arguments[index], offset = input[end-length:end:end], end+2
	}
	r.position += offset
	r.arguments, r.requestStart = arguments, r.position
	return true
}

// parseShortHeader returns zeros unless input starts with a line of kind and up to maxShortHeaderDigits digits.
func parseShortHeader(input []byte, kind Kind) (number, headerBytes int) {
	if len(input) < len("$0\r\n") || input[0] != byte(kind) {
		return 0, 0
	}
	end := 1
	for ; end <= maxShortHeaderDigits && end+2 < len(input) && input[end]-'0' <= 9; end++ {
		number = 10*number + int(input[end]-'0')
	}
	if end == 1 || input[1] == '0' && end > 2 || input[end] != '\r' || input[end+1] != '\n' {
		return 0, 0
	}
	return number, end + 2
}

func (r *CommandReader) finishRequest() [][]byte {
	request := r.buffer[r.requestStart:]
	r.arguments = r.arguments[:0]
	for _, argument := range r.spans {
		r.arguments = append(r.arguments, request[argument.start:argument.end:argument.end])
	}
	r.requestStart = r.position
	return r.arguments
}

// parseHeader consumes a line of one type byte and one integer. name is for the error message.
func (r *CommandReader) parseHeader(name string) (number int64, isComplete bool, err error) {
	line := r.buffer[r.position:min(len(r.buffer), r.position+maxHeaderBytes)]
	end := bytes.IndexByte(line, '\n')
	if end < 0 && len(line) < maxHeaderBytes {
		return 0, false, nil
	}
	if end > 1 && line[end-1] == '\r' {
		if number, ok := base.ParseInteger(line[1 : end-1]); ok {
			r.position += end + 1
			return number, true, nil
		}
	}
	return 0, false, fmt.Errorf("%w: invalid %s length", ErrProtocol, name)
}

func (r *CommandReader) parseArrayHeader() (isComplete bool, err error) {
	count, isComplete, err := r.parseHeader("multibulk")
	if !isComplete {
		return false, err
	}
	if count > maxDiscardedBytes {
		return false, fmt.Errorf("%w: invalid multibulk length (the limit is %d arguments)", ErrProtocol, MaxArgumentCount)
	}
	r.remainingArgumentCount = int(max(count, 0))
	if count > MaxArgumentCount {
		r.isDiscarding = true
		return false, fmt.Errorf("%w: %d arguments exceed the limit of %d", ErrRequestTooLarge, count, MaxArgumentCount)
	}
	return true, nil
}

func (r *CommandReader) parseBulkHeader() (isComplete bool, err error) {
	if r.position == len(r.buffer) {
		return false, nil
	}
	if kind := r.buffer[r.position]; kind != byte(KindBulkString) {
		return false, fmt.Errorf("%w: expected '$', got %q", ErrProtocol, kind)
	}
	length, isComplete, err := r.parseHeader("bulk")
	switch {
	case !isComplete:
		return false, err
	case length < 0:
		return false, fmt.Errorf("%w: invalid bulk length", ErrProtocol)
	case length > maxDiscardedBytes:
		return false, fmt.Errorf("%w: invalid bulk length (the request limit is %s)", ErrProtocol, FormatSize(r.MaxRequestBytes))
	}
	r.remainingBulkBytes = int(length) + len("\r\n")
	if !r.isDiscarding && r.position-r.requestStart+r.remainingBulkBytes > r.MaxRequestBytes {
		r.isDiscarding = true
		return false, fmt.Errorf("%w: the limit is %s", ErrRequestTooLarge, FormatSize(r.MaxRequestBytes))
	}
	return true, nil
}

func (r *CommandReader) parseArgument() (isComplete bool, err error) {
	if r.remainingBulkBytes == 0 {
		if isComplete, err := r.parseBulkHeader(); !isComplete {
			return false, err
		}
	}
	if r.isDiscarding {
		count := min(r.remainingBulkBytes-len("\r\n"), len(r.buffer)-r.position)
		r.position += count
		r.remainingBulkBytes -= count
	}
	end := r.position + r.remainingBulkBytes
	if end > len(r.buffer) {
		return false, nil
	}
	if r.buffer[end-2] != '\r' || r.buffer[end-1] != '\n' {
		return false, fmt.Errorf("%w: invalid CRLF in request", ErrProtocol)
	}
	if !r.isDiscarding {
		r.spans = append(r.spans, span{int32(r.position - r.requestStart), int32(end - 2 - r.requestStart)})
	}
	r.position, r.remainingBulkBytes = end, 0
	r.remainingArgumentCount--
	return true, nil
}

// FormatSize formats a limit for an error message, for example "16 MiB (16777216 bytes)".
func FormatSize(byteCount int) string {
	if byteCount >= 1<<20 {
		return fmt.Sprintf("%d MiB (%d bytes)", byteCount>>20, byteCount)
	}
	return fmt.Sprintf("%d KiB (%d bytes)", byteCount>>10, byteCount)
}
