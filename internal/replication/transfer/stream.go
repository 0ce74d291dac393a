// Package transfer moves the records of a shard between nodes.
package transfer

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// A stream consists of checksummed chunks. A run of records is any number of chunks and an empty one.
const (
	chunkBytes = 256 << 10
	// chunkTimeout bounds the wait for one chunk.
	chunkTimeout = 30 * time.Second
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	sentBytes       = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_raft_state_transfer_sent_bytes_total", Help: "Bytes sent to replicas that needed a state transfer.",
	})
)

// Stream carries messages and runs of records over one connection. Records are paced at both ends.
type Stream struct {
	connection net.Conn
	pacer      *pace.Pacer
	// isPaced may be nil, which means always.
	isPaced func() bool
	buffer  []byte
}

// NewStream returns a stream on connection, which the caller closes.
func NewStream(connection net.Conn, pacer *pace.Pacer) *Stream {
	return &Stream{connection: connection, pacer: pacer}
}

func (s *Stream) waitForBytes(ctx context.Context, byteCount int) error {
	if s.isPaced != nil && !s.isPaced() {
		runtime.Gosched()
		return ctx.Err()
	}
	return s.pacer.WaitForBytes(ctx, pace.PriorityRedundancy, byteCount)
}

// WriteChunk sends one message.
func (s *Stream) WriteChunk(chunk []byte) error {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(chunk)))
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(chunk, castagnoliTable))
	if err := s.connection.SetWriteDeadline(time.Now().Add(chunkTimeout)); err != nil {
		return err
	}
	_, err := (&net.Buffers{header, chunk}).WriteTo(s.connection)
	return err
}

// ReadChunk receives one message, which is valid until the next call.
func (s *Stream) ReadChunk() ([]byte, error) {
	var header [8]byte
	if err := s.connection.SetReadDeadline(time.Now().Add(chunkTimeout)); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(s.connection, header[:]); err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(header[:]))
	if length > transport.MaxPayloadBytes {
		return nil, fmt.Errorf("chunk length %d exceeds %d", length, transport.MaxPayloadBytes)
	}
	s.buffer = slices.Grow(s.buffer[:0], length)[:length]
	if _, err := io.ReadFull(s.connection, s.buffer); err != nil {
		return nil, err
	}
	if crc32.Checksum(s.buffer, castagnoliTable) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("checksum mismatch in a chunk of %d bytes", length)
	}
	return s.buffer, nil
}

// SendRecords sends the records of source as one run.
func (s *Stream) SendRecords(ctx context.Context, source base.Source) error {
	var chunk []byte
	sendChunk := func() error {
		err := s.waitForBytes(ctx, len(chunk))
		if err == nil {
			err = s.WriteChunk(chunk)
		}
		sentBytes.Add(float64(len(chunk)))
		chunk = chunk[:0]
		return err
	}
	err := source(ctx, func(record base.Record) error {
		chunk = appendRecord(chunk, record)
		if len(chunk) < chunkBytes {
			return nil
		}
		return sendChunk()
	})
	if err == nil && len(chunk) > 0 {
		err = sendChunk()
	}
	if err != nil {
		return err
	}
	return s.WriteChunk(nil)
}

// ReceiveRecords is the base.Source of the next run.
func (s *Stream) ReceiveRecords(ctx context.Context, visit func(base.Record) error) error {
	for {
		chunk, err := s.ReadChunk()
		if err != nil || len(chunk) == 0 {
			return err
		}
		err = s.waitForBytes(ctx, len(chunk))
		for decoder := base.NewDecoder(chunk); decoder.Len() > 0 && err == nil; {
			record := readRecord(&decoder)
			err = decoder.Err()
			if err == nil {
				err = visit(record)
			}
		}
		if err != nil {
			return err
		}
	}
}

const flagTombstone = 1

func appendRecord(chunk []byte, record base.Record) []byte {
	if record.IsTombstone {
		return base.AppendBytes(append(chunk, flagTombstone), record.Key)
	}
	return base.AppendBytes(base.AppendBytes(append(chunk, 0), record.Key), record.Value)
}

func readRecord(decoder *base.Decoder) base.Record {
	record := base.Record{IsTombstone: decoder.ReadFlags("record flag", flagTombstone) != 0, Key: decoder.ReadBytes()}
	if !record.IsTombstone {
		record.Value = decoder.ReadBytes()
	}
	return record
}
