package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
)

// recovery is the state of Open while it reads the segments.
type recovery struct {
	log    *Log
	replay func(payload []byte, position Position) error
	// contents is the current segment's file, in a reused buffer.
	contents []byte
	// lastFrame is a copy of the last valid frame, at lastOffset in lastSegment.
	lastFrame   []byte
	lastSegment *segmentFile
	lastOffset  int64
}

// recoverSegments replays the segments with the given numbers and positions the log after the last
// valid frame.
func (l *Log) recoverSegments(numbers []uint32, replay func([]byte, Position) error) error {
	if len(numbers) == 0 {
		first, err := l.directory.prepareSegment(1, zeroFill{isEnabled: true})
		if err == nil {
			l.addSegment(first)
		}
		return err
	}
	state := recovery{log: l, replay: replay}
	for index, number := range numbers {
		if index > 0 && number != numbers[index-1]+1 {
			return fmt.Errorf("segment %d is missing: %w", numbers[index-1]+1, base.ErrCorrupt)
		}
		if err := state.readSegment(number); err != nil {
			return err
		}
		if err := state.replaySegment(); err != nil {
			return err
		}
	}
	copy(l.buffer, state.contents[l.offset-l.offset%blockBytes:l.offset])
	// The previous process may have died before its last sync, or that sync may have failed and left
	// the pages marked clean. Writing the frame again makes it durable in both cases.
	if state.lastSegment != nil {
		if _, err := state.lastSegment.file.WriteAt(state.lastFrame, state.lastOffset); err != nil {
			return err
		}
		if err := state.lastSegment.file.SyncData(); err != nil {
			return err
		}
	}
	return l.directory.syncEntries()
}

// readSegment opens the segment, reads it into contents and makes it the log's current segment.
func (r *recovery) readSegment(number uint32) error {
	directory := r.log.directory
	segment, err := directory.openSegmentFile(directory.getPath(number, segmentSuffix), number)
	if err != nil {
		return err
	}
	r.log.addSegment(segment)
	info, err := segment.file.Stat()
	if err != nil {
		return err
	}
	segment.size = max(segment.size, min(info.Size(), directory.segmentBytes))
	r.contents = slices.Grow(r.contents[:0], int(info.Size()))[:info.Size()]
	if count, err := durable.ReadAt(segment.file, r.contents, 0); count < len(r.contents) {
		return fmt.Errorf("read segment %d: %w", number, err)
	}
	segment.salt, err = decodeSegmentHeader(r.contents, number)
	return err
}

func (r *recovery) replaySegment() error {
	log, segment := r.log, r.log.current
	for {
		sequence, payload, isValid := decodeFrame(r.contents[log.offset:], segment.salt)
		if !isValid {
			break
		}
		if r.lastSegment != nil && sequence != log.nextSequence {
			return fmt.Errorf("segment %d has frame %d at offset %d, expected frame %d: %w",
				segment.number, sequence, log.offset, log.nextSequence, base.ErrCorrupt)
		}
		r.lastSegment, r.lastOffset = segment, log.offset
		log.nextSequence = sequence + 1
		log.offset += int64(frameHeaderBytes + len(payload))
		r.lastFrame = append(r.lastFrame[:0], r.contents[r.lastOffset:log.offset]...)
		if err := r.replay(payload, newPosition(segment.number, r.lastOffset+frameHeaderBytes)); err != nil {
			return err
		}
	}
	// A frame is written only after its predecessor is synced, so a later header proves that the
	// invalid frame was damaged rather than torn.
	if containsFrameHeader(r.contents[min(log.offset+1, int64(len(r.contents))):], segment.salt) {
		return fmt.Errorf("segment %d has a damaged frame at offset %d: %w", segment.number, log.offset, base.ErrCorrupt)
	}
	return nil
}

func containsFrameHeader(data []byte, salt uint64) bool {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		index := bytes.Index(data, pattern)
		if index < 0 {
			return false
		}
		if hasFrameHeader(data[index:], salt) {
			return true
		}
		data = data[index+1:]
	}
}
