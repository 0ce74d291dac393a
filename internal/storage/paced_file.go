package storage

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// writeStepBytes is written and handed to the disk at a time. Without that, the final fsync of a
// file would queue megabytes in front of the Raft log's syncs.
const writeStepBytes = 256 << 10

const (
	maxPacingDelay = 100 * time.Millisecond
	// Beside writes, work that is not urgent alternates between running and sleeping for timeSlice.
	timeSlice = time.Millisecond
)

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeStepBytes) }}

// pacedFile is a sequentially written file that is buffered, paced and written back in steps.
type pacedFile struct {
	vfs.File
	engine *Engine
	// getUrgency returns the fraction of the bytes that bypass the pacer. If it is nil, all do.
	getUrgency    func() float64
	buffer        *bufio.Writer
	writtenBytes  int64
	unpacedBytes  int
	evictsOnClose bool
	// A writeback starts once minWritebackBytes follow writebackOffset.
	minWritebackBytes, writebackOffset int64
	// sliceStart is when the current time slice began, and memtableBytes the size of the memtables then.
	// lastWriteTime is when that size last changed.
	sliceStart, lastWriteTime time.Time
	memtableBytes             int64
}

// stepWriter receives the full buffers of a pacedFile.
type stepWriter struct{ *pacedFile }

func (e *Engine) newPacedFile(file vfs.File, getUrgency func() float64) *pacedFile {
	paced := &pacedFile{File: file, engine: e, getUrgency: getUrgency, buffer: writeBufferPool.Get().(*bufio.Writer)}
	paced.buffer.Reset(stepWriter{paced})
	paced.sliceStart, paced.memtableBytes = time.Now(), e.flusher.usedBytes.Load()
	return paced
}

func (w stepWriter) Write(data []byte) (int, error) {
	if w.getUrgency != nil {
		// Urgent work calls the pacer less often, because each call also waits for other callers.
		w.unpacedBytes += int(float64(len(data)) * (1 - min(max(w.getUrgency(), 0), 1)))
		if w.unpacedBytes >= writeStepBytes {
			// The timeout keeps work that becomes urgent from waiting behind large reservations. It and
			// Close end the pacing, not the write.
			ctx, cancel := context.WithTimeout(w.engine.lifetime, maxPacingDelay)
			_ = w.engine.options.Pacer.WaitForBytes(ctx, pace.PriorityMaintenance, w.unpacedBytes)
			cancel()
			w.unpacedBytes = 0
		}
	}
	count, err := w.File.Write(data)
	w.writtenBytes += int64(count)
	writtenBytesCounter.Add(float64(count))
	if err == nil && w.writtenBytes-w.writebackOffset >= w.minWritebackBytes {
		w.writebackOffset = w.writtenBytes
		err = durable.StartWriteback(w.File, w.writtenBytes)
	}
	return count, err
}

func (f *pacedFile) Write(data []byte) (int, error) {
	memory.WaitForCollection(int64(len(data)))
	f.shareProcessor()
	return f.buffer.Write(data)
}

// shareProcessor ends a time slice. The pacer counts bytes, and one step of small records can take over 10 ms to compute.
func (f *pacedFile) shareProcessor() {
	if f.getUrgency == nil || f.engine.options.Pacer == nil || time.Since(f.sliceStart) < timeSlice {
		return
	}
	memtableBytes := f.engine.flusher.usedBytes.Load()
	if memtableBytes != f.memtableBytes {
		f.lastWriteTime = time.Now()
	}
	if time.Since(f.lastWriteTime) < time.Second && rand.Float64() >= f.getUrgency() {
		time.Sleep(timeSlice)
	}
	f.sliceStart, f.memtableBytes = time.Now(), memtableBytes
}

// SyncTo does nothing, because each step starts its own writeback.
func (f *pacedFile) SyncTo(int64) (bool, error) { return false, nil }

func (f *pacedFile) SyncData() error { return f.Sync() }

func (f *pacedFile) Sync() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *pacedFile) Close() error {
	var err error
	if f.buffer != nil {
		err = f.buffer.Flush()
		f.buffer.Reset(nil)
		writeBufferPool.Put(f.buffer)
		f.buffer = nil
		if f.evictsOnClose {
			evictFromPageCache(f.File)
		}
	}
	return errors.Join(err, f.File.Close())
}

// compactionCategory is the category with which Pebble creates the outputs of compactions.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// compactionFileSystem paces the files that compactions write, and extends the readahead of scans.
type compactionFileSystem struct {
	vfs.FS
	engine *Engine
}

func (s compactionFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory {
		return s.FS.Create(name, category)
	}
	// Pebble repeats a failed compaction at once, which would spin on a full disk.
	if s.engine.hasBackgroundError.Swap(false) {
		_ = syncutil.Sleep(s.engine.lifetime, retryDelay)
	}
	file, err := s.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return s.engine.newPacedFile(file, s.engine.getCompactionUrgency), nil
}

func (s compactionFileSystem) Unwrap() vfs.FS { return s.FS }

func (s compactionFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readaheadFile{file}, nil
}

// readaheadFile overlaps the disk reads of a scan with its computation. Pebble prefetches a range only
// when it reads the first block of it, and so waits for the disk once per range.
type readaheadFile struct{ vfs.File }

// Prefetch also starts the read of the next range. The kernel skips the pages that it already has.
func (f readaheadFile) Prefetch(offset, length int64) error {
	return f.File.Prefetch(offset, 2*length)
}
