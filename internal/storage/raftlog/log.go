// Package raftlog is a segmented log of checksummed frames. One log holds the Raft entries of all
// groups of a node, so that they share one fdatasync. The package knows nothing of Raft.
package raftlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
)

const (
	// DefaultSegmentBytes is the default of Options.SegmentBytes.
	DefaultSegmentBytes = 16 << 20
	// MaxPayloadBytes is the largest payload. With maxSegmentBytes it keeps offsets within 32 bits.
	MaxPayloadBytes = 1 << 30
	maxSegmentBytes = 1 << 30
	// maxWriteBytes bounds the write buffer. A larger frame takes several writes.
	maxWriteBytes = 2 << 20
	// Only a log with frames above maxSmallPageWriteBytes takes a huge page for that buffer.
	maxSmallPageWriteBytes = 128 << 10
	// A new segment is filled with zeros only while the average frame is below maxZeroFillFrameBytes.
	// For larger frames, writing everything twice costs more than the journal does.
	maxZeroFillFrameBytes = 32 << 10
	maxZeroFillStepDelay  = 50 * time.Millisecond
	// fullDiskRetryInterval is the delay before a write that found no free space is repeated.
	fullDiskRetryInterval = 100 * time.Millisecond
)

// Position addresses one byte of the log: segment number<<32 | offset. A payload is contiguous, so
// its Position plus n addresses its byte n.
type Position uint64

// Segment returns the number of the segment that contains the position.
func (p Position) Segment() uint32 { return uint32(p >> 32) }

func newPosition(segment uint32, offset int64) Position {
	return Position(segment)<<32 | Position(offset)
}

// Options configures a Log. The zero value selects the defaults.
type Options struct {
	// SegmentBytes is the size of a full segment. The first segment has 256 KiB, and each later one
	// doubles until it reaches this size, so that a mostly idle node uses little disk.
	SegmentBytes int64
	// FileSystem defaults to that of the operating system.
	FileSystem vfs.FS
	// Stopping, once closed, makes an Append that waits for free space fail.
	Stopping <-chan struct{}
}

// Log is an open log.
type Log struct {
	directory *segmentDirectory
	stopping  <-chan struct{}

	// The following fields belong to the caller of Append.
	current      *segmentFile
	offset       int64
	nextSequence uint64
	// buffer is aligned, and starts with the bytes of the partly used block that precede offset.
	buffer []byte
	// segmentStartTime and segmentFrameCount describe the use of current by this process.
	segmentStartTime  time.Time
	segmentFrameCount int64
	// nextSegment delivers the successor of current. It is nil if no preparation has started.
	nextSegment chan preparedSegment
	// endZeroFill ends the zero fill of that preparation.
	endZeroFill context.CancelFunc
	err         error

	// removalMutex serializes RemoveBefore and Close.
	removalMutex sync.Mutex
	// segmentsMutex guards segments, which has consecutive numbers and ends with current.
	segmentsMutex sync.Mutex
	segments      []*segmentFile
}

type preparedSegment struct {
	segment *segmentFile
	err     error
}

// Open opens or creates the log in directory and passes every payload to replay, oldest first. A
// payload is valid only during that call. A torn last frame is dropped. Damage before the last frame
// returns an error that wraps base.ErrCorrupt. Every replayed payload is durable when Open returns.
func Open(directory string, options Options, replay func(payload []byte, position Position) error) (*Log, error) {
	if options.SegmentBytes <= 0 {
		options.SegmentBytes = DefaultSegmentBytes
	}
	if options.FileSystem == nil {
		options.FileSystem = vfs.Default
	}
	segments, numbers, err := openSegmentDirectory(options.FileSystem, directory, min(options.SegmentBytes, maxSegmentBytes))
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", directory, err)
	}
	log := &Log{directory: segments, stopping: options.Stopping, buffer: allocateBlocks(blockBytes)}
	if err := log.recoverSegments(numbers, replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", directory, err), log.Close())
	}
	return log, nil
}

// Append writes payload as one frame and returns its position after fdatasync. Only one goroutine
// may call it at a time. It blocks while the disk is full. After any other failed write, or any
// failed sync, every later call fails, because the kernel may have discarded the unsynced pages.
func (l *Log) Append(payload []byte) (Position, error) {
	if len(payload) > MaxPayloadBytes {
		return 0, fmt.Errorf("append to log: payload of %d bytes exceeds the limit of %d", len(payload), MaxPayloadBytes)
	}
	if l.err != nil {
		return 0, l.err
	}
	frameBytes := int64(frameHeaderBytes + len(payload))
	err := l.retryWhileDiskIsFull(func() error { return l.rotateIfFull(frameBytes) })
	if err == nil {
		err = l.writeFrame(payload)
	}
	if err == nil {
		err = l.current.file.SyncData()
	}
	if err == nil {
		// This also confirms the engine's syncs, on which a frame may rely.
		err = errors.Join(durable.CheckJournal(l.current.file), l.current.checkIsLinked())
	}
	if err != nil {
		l.err = fmt.Errorf("append %d bytes to log segment %d: %w", len(payload), l.current.number, err)
		return 0, l.err
	}
	position := newPosition(l.current.number, l.offset+frameHeaderBytes)
	l.offset += frameBytes
	l.nextSequence++
	l.segmentFrameCount++
	return position, nil
}

// writeFrame writes the blocks from offset to the end of the frame, and pads the last with zeros.
func (l *Log) writeFrame(payload []byte) error {
	length := int(l.offset % blockBytes)
	if size := min(roundUpToBlock(length+frameHeaderBytes+len(payload)), maxWriteBytes); size > len(l.buffer) {
		grown := allocateWriteBuffer(size)
		copy(grown, l.buffer[:length])
		l.buffer = grown
	}
	blockOffset := l.offset - int64(length)
	length = len(appendFrameHeader(l.buffer[:length], l.current.salt, l.nextSequence, payload))
	for {
		count := copy(l.buffer[length:], payload)
		payload, length = payload[count:], length+count
		clear(l.buffer[length:roundUpToBlock(length)])
		blocks := l.buffer[:roundUpToBlock(length)]
		if err := l.retryWhileDiskIsFull(func() error { return l.current.writeBlocks(blocks, blockOffset) }); err != nil {
			return err
		}
		if len(payload) == 0 {
			copy(l.buffer, l.buffer[length&^(blockBytes-1):length])
			return nil
		}
		blockOffset, length = blockOffset+int64(length), 0
	}
}

// retryWhileDiskIsFull repeats write, which must be idempotent, until it finds free space.
func (l *Log) retryWhileDiskIsFull(write func() error) error {
	err := write()
	if base.IsDiskFull(err) {
		slog.Warn("the Raft log waits for free disk space", "error", err)
	}
	for ; base.IsDiskFull(err); err = write() {
		select {
		case <-l.stopping:
			return err
		case <-time.After(fullDiskRetryInterval):
		}
	}
	return err
}

func allocateWriteBuffer(minBytes int) []byte {
	if minBytes > maxSmallPageWriteBytes {
		return allocateHugePages(maxWriteBytes)
	}
	return allocateBlocks(2 * minBytes)
}

// startPreparation prepares the next segment in the background. Its zero fill is paced to four
// times the rate of the log, which is enough for a segment of twice the size.
func (l *Log) startPreparation() {
	ctx, cancel := context.WithCancel(context.Background())
	fill := zeroFill{
		isEnabled: l.offset < maxZeroFillFrameBytes*l.segmentFrameCount || l.segmentFrameCount == 0,
		stepDelay: min(time.Duration(float64(time.Since(l.segmentStartTime))*zeroFillStepBytes/float64(4*l.offset)), maxZeroFillStepDelay),
		isNeeded:  ctx.Done(),
	}
	result, number := make(chan preparedSegment, 1), l.current.number+1
	l.nextSegment, l.endZeroFill = result, cancel
	go func() {
		defer cancel()
		segment, err := l.directory.prepareSegment(number, fill)
		result <- preparedSegment{segment, err}
	}()
}

// rotateIfFull switches to the next segment if a frame of frameBytes does not fit. While the next
// segment is not ready, the current file grows instead, up to twice the full size.
func (l *Log) rotateIfFull(frameBytes int64) error {
	end := l.offset + frameBytes
	if l.nextSegment == nil && end > l.current.size/4 {
		l.startPreparation()
	}
	if end <= l.current.size || l.offset == segmentHeaderBytes {
		return nil
	}
	l.endZeroFill()
	mustRotate := end > 2*l.directory.segmentBytes
	if len(l.nextSegment) == 0 && !mustRotate {
		return nil
	}
	next := <-l.nextSegment
	l.nextSegment = nil
	if next.err != nil {
		if !mustRotate {
			return nil // The next Append retries the preparation.
		}
		next.segment, next.err = l.directory.prepareSegment(l.current.number+1, zeroFill{})
		if next.err != nil {
			return next.err
		}
	}
	l.addSegment(next.segment)
	return nil
}

// addSegment makes next the current segment, and positions the log after its header.
func (l *Log) addSegment(next *segmentFile) {
	if l.current != nil {
		l.current.endDirectWrites()
	}
	copy(l.buffer, encodeSegmentHeader(next.number, next.salt))
	l.segmentStartTime, l.segmentFrameCount = time.Now(), 0
	l.segmentsMutex.Lock()
	defer l.segmentsMutex.Unlock()
	l.segments = append(l.segments, next)
	l.current, l.offset = next, segmentHeaderBytes
}

// ReadAt fills buffer with the bytes at position, which must lie within one payload. It verifies no
// checksum. If the segment was removed, the error wraps fs.ErrNotExist. It may run concurrently
// with all other methods.
func (l *Log) ReadAt(buffer []byte, position Position) error {
	segment := l.acquireSegment(position.Segment())
	if segment == nil {
		return fmt.Errorf("read log segment %d: %w", position.Segment(), fs.ErrNotExist)
	}
	defer segment.readers.Done()
	segment.endDirectWrites()
	if count, err := durable.ReadAt(segment.file, buffer, int64(uint32(position))); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d of log segment %d: %w", len(buffer), uint32(position), segment.number, err)
	}
	return nil
}

func (l *Log) acquireSegment(number uint32) *segmentFile {
	l.segmentsMutex.Lock()
	defer l.segmentsMutex.Unlock()
	if len(l.segments) == 0 || number < l.segments[0].number || number > l.segments[len(l.segments)-1].number {
		return nil
	}
	segment := l.segments[number-l.segments[0].number]
	segment.readers.Add(1)
	return segment
}

// RemoveBefore durably removes the segments whose number is less than segment, except the one being
// appended to. It may run concurrently with Append and ReadAt.
func (l *Log) RemoveBefore(segment uint32) error {
	l.removalMutex.Lock()
	defer l.removalMutex.Unlock()
	for {
		l.segmentsMutex.Lock()
		if len(l.segments) <= 1 || l.segments[0].number >= segment {
			l.segmentsMutex.Unlock()
			return nil
		}
		oldest := l.segments[0]
		l.segments = l.segments[1:]
		l.segmentsMutex.Unlock()
		if err := l.directory.retireSegment(oldest); err != nil {
			// The file may remain, and a later removal must not leave a gap after it.
			l.segmentsMutex.Lock()
			l.segments = append([]*segmentFile{oldest}, l.segments...)
			l.segmentsMutex.Unlock()
			return fmt.Errorf("remove log segment %d: %w", oldest.number, err)
		}
	}
}

// Close closes the files. It must not run concurrently with Append.
func (l *Log) Close() error {
	l.removalMutex.Lock()
	defer l.removalMutex.Unlock()
	if errors.Is(l.err, fs.ErrClosed) {
		return nil
	}
	l.err = fmt.Errorf("append to log: %w", fs.ErrClosed)
	l.segmentsMutex.Lock()
	segments := l.segments
	l.segments = nil
	l.segmentsMutex.Unlock()
	if l.nextSegment != nil {
		l.endZeroFill()
		if next := <-l.nextSegment; next.err == nil {
			segments = append(segments, next.segment)
		}
	}
	var errs []error
	for _, segment := range segments {
		segment.readers.Wait()
		errs = append(errs, segment.close())
	}
	return errors.Join(append(errs, l.directory.handle.Close())...)
}
