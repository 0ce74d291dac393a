package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

const (
	segmentSuffix = ".log"
	// spareSuffix marks a file that is being prepared or that waits to be recycled.
	spareSuffix       = ".spare"
	firstSegmentBytes = 256 << 10
	maxSpareCount     = 32
	// zeroFillStepBytes is written at a time, so that preparation delays a foreground sync little.
	zeroFillStepBytes = 128 << 10
)

// segmentDirectory creates, recycles and deletes segment files.
type segmentDirectory struct {
	fileSystem   vfs.FS
	path         string
	handle       vfs.File
	segmentBytes int64

	// mutex guards spareNumbers and serializes the syncs of handle.
	mutex        sync.Mutex
	spareNumbers []uint32
}

// openSegmentDirectory creates path if necessary and returns its segment numbers in ascending order.
func openSegmentDirectory(fileSystem vfs.FS, path string, segmentBytes int64) (*segmentDirectory, []uint32, error) {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return nil, nil, err
	}
	parent, err := fileSystem.OpenDir(fileSystem.PathDir(path))
	if err != nil {
		return nil, nil, err
	}
	if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
		return nil, nil, err
	}
	names, err := fileSystem.List(path)
	if err != nil {
		return nil, nil, err
	}
	directory := &segmentDirectory{fileSystem: fileSystem, path: path, segmentBytes: segmentBytes}
	var numbers []uint32
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			// A spare may be partly filled, so it is not reused.
			if err := fileSystem.Remove(fileSystem.PathJoin(path, name)); err != nil {
				return nil, nil, err
			}
		} else if digits, isSegment := strings.CutSuffix(name, segmentSuffix); isSegment {
			if number, err := strconv.ParseUint(digits, 10, 32); err == nil {
				numbers = append(numbers, uint32(number))
			}
		}
	}
	slices.Sort(numbers)
	directory.handle, err = fileSystem.OpenDir(path)
	if err != nil {
		return nil, nil, err
	}
	return directory, numbers, nil
}

func (d *segmentDirectory) getPath(number uint32, suffix string) string {
	return d.fileSystem.PathJoin(d.path, fmt.Sprintf("%010d%s", number, suffix))
}

func (d *segmentDirectory) syncEntries() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return durable.Sync(d.handle)
}

// getSegmentBytes returns the size of the segment number, unless it is recycled.
func (d *segmentDirectory) getSegmentBytes(number uint32) int64 {
	return min(d.segmentBytes, firstSegmentBytes<<min(number-1, 16))
}

// openSegmentFile opens or creates the file at path, as the segment number.
func (d *segmentDirectory) openSegmentFile(path string, number uint32) (*segmentFile, error) {
	file, err := d.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	segment := &segmentFile{number: number, file: file, size: d.getSegmentBytes(number)}
	if d.fileSystem == vfs.Default {
		segment.direct = openDirect(path)
	}
	return segment, nil
}

// zeroFill says how a new file is filled with zeros. Without that, the first write to each block
// changes metadata even after fallocate, and fdatasync waits for the file system's journal.
type zeroFill struct {
	isEnabled bool
	stepDelay time.Duration
	// isNeeded is closed when the segment is needed, and leaves the rest of the file unfilled.
	isNeeded <-chan struct{}
}

// prepareSegment durably creates the empty segment number, from a spare if there is one. The file
// gets its final name only after its header is synced, so a header is never torn.
func (d *segmentDirectory) prepareSegment(number uint32, fill zeroFill) (*segmentFile, error) {
	spareNumber, isRecycled := d.takeSpare()
	if !isRecycled {
		spareNumber = number
	}
	sparePath := d.getPath(spareNumber, spareSuffix)
	segment, err := d.openSegmentFile(sparePath, number)
	if err != nil {
		return nil, err
	}
	segment.salt = rand.Uint64() | 1 // The generator is ChaCha8, seeded by the system.
	if isRecycled {
		segment.size = d.segmentBytes
	} else {
		_ = segment.file.Preallocate(0, segment.size) // Only an optimization.
		err = fill.apply(segment)
	}
	if err == nil {
		err = segment.writeHeader()
	}
	if err == nil {
		defer d.markRename(number)()
		err = d.fileSystem.Rename(sparePath, d.getPath(number, segmentSuffix))
	}
	if err != nil {
		return nil, errors.Join(err, segment.close(), d.fileSystem.Remove(sparePath))
	}
	// The same bytes are written again, so that the file's last change is a write and not the rename.
	// Package rollback takes any other change for a sign of a copy.
	if err := errors.Join(segment.writeHeader(), d.syncEntries()); err != nil {
		return nil, errors.Join(err, segment.close())
	}
	return segment, nil
}

func (f zeroFill) apply(segment *segmentFile) error {
	if !f.isEnabled {
		return nil
	}
	zeros := allocateBlocks(zeroFillStepBytes)
	for offset := int64(0); offset < segment.size; offset += zeroFillStepBytes {
		if err := segment.writeBlocks(zeros[:roundUpToBlock(int(min(segment.size-offset, zeroFillStepBytes)))], offset); err != nil {
			return err
		}
		if err := durable.StartWriteback(segment.file, offset+zeroFillStepBytes); err != nil {
			return err
		}
		select {
		case <-f.isNeeded:
			return nil
		case <-time.After(f.stepDelay):
		}
	}
	return nil
}

func (d *segmentDirectory) takeSpare() (number uint32, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.spareNumbers) == 0 {
		return 0, false
	}
	number, d.spareNumbers = d.spareNumbers[0], d.spareNumbers[1:]
	return number, true
}

// retireSegment durably removes segment from the log, and keeps its file as a spare if it has the
// full size. After an error the call may be repeated.
func (d *segmentDirectory) retireSegment(segment *segmentFile) error {
	segment.readers.Wait()
	d.mutex.Lock()
	isRecycled := segment.size >= d.segmentBytes && len(d.spareNumbers) < maxSpareCount
	d.mutex.Unlock()
	var err error
	if path := d.getPath(segment.number, segmentSuffix); isRecycled {
		err = d.fileSystem.Rename(path, d.getPath(segment.number, spareSuffix))
	} else {
		err = d.fileSystem.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		isRecycled = false
	} else if err != nil {
		return err
	}
	if err := d.syncEntries(); err != nil {
		return err
	}
	_ = segment.close() // The contents are no longer needed.
	if isRecycled {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.spareNumbers = append(d.spareNumbers, segment.number)
	}
	return nil
}
