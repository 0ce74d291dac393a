package transport

import (
	"bufio"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// A lane frame is: payload length (4 bytes, big-endian), kind (1), payload.
const frameHeaderBytes = 5

// maxBufferedBytes is the most that is copied or encrypted before a write to the socket.
const maxBufferedBytes = 256 << 10

type frameKind uint8

const (
	frameMessage frameKind = iota
	// frameEpoch precedes a sender's other frames on a connection: incarnation (8 bytes), epoch (8).
	frameEpoch
	// framePing asks for a framePong with the same payload: a sequence number (8 bytes).
	framePing
	framePong
)

type frame struct {
	kind    frameKind
	payload []byte
}

// frameReader parses frames. It keeps a partial frame across errWouldBlock, so that the read can be repeated.
type frameReader struct {
	source *bufio.Reader
	// partial has a nil payload between frames. filledBytes counts the part of it that has been read.
	partial     frame
	filledBytes int
	// onPartialRead, unless nil, is called after each read that leaves a frame incomplete.
	onPartialRead func()
	reservation   *frameReservation
}

func (r *frameReader) readFrame() (frame, error) {
	if r.partial.payload == nil {
		header, err := r.source.Peek(frameHeaderBytes)
		if err != nil {
			return frame{}, err
		}
		length, kind := binary.BigEndian.Uint32(header), frameKind(header[4])
		isValid := kind == frameMessage && length <= MaxPayloadBytes ||
			kind == frameEpoch && length == 16 ||
			(kind == framePing || kind == framePong) && length == 8
		if !isValid {
			return frame{}, fmt.Errorf("invalid peer frame of kind %d with %d bytes: %w", kind, length, base.ErrCorrupt)
		}
		_, _ = r.source.Discard(frameHeaderBytes) // The header is buffered.
		if err := r.reservation.reserveBytes(int64(length)); err != nil {
			return frame{}, err
		}
		r.partial, r.filledBytes = frame{kind, make([]byte, length)}, 0
	}
	for length := len(r.partial.payload); r.filledBytes < length; {
		r.reservation.extendDeadline()
		count, err := io.ReadAtLeast(r.source, r.partial.payload[r.filledBytes:], 1)
		r.filledBytes += count
		if err != nil {
			if !errors.Is(err, errWouldBlock) {
				r.partial = frame{} // The idle timer keeps a failed connection reachable for minutes.
			}
			return frame{}, err
		}
		if r.filledBytes < length && r.onPartialRead != nil {
			r.onPartialRead()
		}
	}
	complete := r.partial
	r.partial = frame{}
	return complete, nil
}

// connection is a socket after the handshake. Conn is the socket itself or TLS on top of it.
type connection struct {
	net.Conn
	socket *socket
	peer   base.NodeID // 0 if the other end has no id in this cluster
	// restrictedMethod is the only method that an accepted, restricted connection may call.
	restrictedMethod string
	// authorities last verified the peer's certificate. Both fields are zero without TLS.
	authorities   *x509.CertPool
	handshakeTime time.Time

	// The remaining fields are used by lanes only.
	plaintext []byte      // frames not yet passed to Conn; owned by the link's writer, or else guarded by link.mu
	wasUsed   atomic.Bool // since the last idle check
	isClosed  bool        // guarded by link.mu

	// readMutex guards the fields below. incarnation and epoch are those of the sender's frameEpoch.
	readMutex          sync.Mutex
	reader             frameReader
	hasReadFailed      bool
	incarnation, epoch uint64
}

func (c *connection) appendHeader(f frame) {
	c.plaintext = append(binary.BigEndian.AppendUint32(c.plaintext, uint32(len(f.payload))), byte(f.kind))
}

// moveToSocket encrypts plaintext, if TLS is on, into the socket's buffer.
func (c *connection) moveToSocket() error {
	c.wasUsed.Store(true)
	_, err := c.Write(c.plaintext)
	c.plaintext = c.plaintext[:0]
	return err
}

func (c *connection) appendFrame(f frame) {
	c.appendHeader(f)
	c.plaintext = append(c.plaintext, f.payload...)
}

// tryFlush never blocks. If isComplete is false, writeFrames sends the remainder.
func (c *connection) tryFlush() (isComplete bool, err error) {
	if err := c.moveToSocket(); err != nil {
		return false, err
	}
	return c.socket.tryFlush()
}

// writeFrames blocks until the kernel has accepted everything that is buffered, and frames.
func (c *connection) writeFrames(frames []frame) error {
	for _, f := range frames {
		c.appendHeader(f)
		remaining := f.payload
		for len(c.plaintext)+len(remaining) > maxBufferedBytes {
			count := max(maxBufferedBytes-len(c.plaintext), 0)
			c.plaintext, remaining = append(c.plaintext, remaining[:count]...), remaining[count:]
			if err := c.flush(); err != nil {
				return err
			}
		}
		c.plaintext = append(c.plaintext, remaining...)
	}
	return c.flush()
}

func (c *connection) flush() error {
	if err := c.moveToSocket(); err != nil {
		return err
	}
	return c.socket.flush()
}
