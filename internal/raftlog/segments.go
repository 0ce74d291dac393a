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

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	// spareSuffix marks a file that is being prepared or that waits to be recycled.
	spareSuffix       = ".spare"
	firstSegmentBytes = 256 << 10
	maxSpareCount     = 32
	// zeroFillStepBytes is synced at a time, so that preparation delays a foreground sync little.
	zeroFillStepBytes = 512 << 10
)

// segmentFile is one open segment.
type segmentFile struct {
	number uint32
	salt   uint64
	file   vfs.File
	// size is the number of bytes that can be overwritten without changing the file's metadata.
	size int64
	// readers counts the ReadAt calls in progress.
	readers sync.WaitGroup
}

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
	if directory.handle, err = fileSystem.OpenDir(path); err != nil {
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
	return d.handle.Sync()
}

// prepareSegment durably creates the empty segment number, from a spare if there is one. The file
// gets its final name only after its header is synced, so a header is never torn.
func (d *segmentDirectory) prepareSegment(number uint32) (*segmentFile, error) {
	segment := &segmentFile{number: number, salt: rand.Uint64() | 1, size: d.segmentBytes}
	spareNumber, isRecycled := d.takeSpare()
	if !isRecycled {
		spareNumber = number
		segment.size = min(d.segmentBytes, firstSegmentBytes<<min(number-1, 16))
	}
	sparePath := d.getPath(spareNumber, spareSuffix)
	var err error
	if segment.file, err = d.fileSystem.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if !isRecycled {
		err = fillWithZeros(segment.file, segment.size)
	}
	if err == nil {
		_, err = segment.file.WriteAt(encodeSegmentHeader(number, segment.salt), 0)
	}
	if err == nil {
		err = segment.file.Sync()
	}
	if err == nil {
		err = d.fileSystem.Rename(sparePath, d.getPath(number, segmentSuffix))
	}
	if err != nil {
		return nil, errors.Join(err, segment.file.Close(), d.fileSystem.Remove(sparePath))
	}
	if err := d.syncEntries(); err != nil {
		return nil, errors.Join(err, segment.file.Close())
	}
	return segment, nil
}

// fillWithZeros writes size zero bytes. fallocate is not enough: the first write to each of its
// extents changes metadata, which makes fdatasync wait for the file system's journal.
func fillWithZeros(file vfs.File, size int64) error {
	zeros := make([]byte, min(size, zeroFillStepBytes))
	for offset := int64(0); offset < size; offset += zeroFillStepBytes {
		if _, err := file.WriteAt(zeros[:min(size-offset, zeroFillStepBytes)], offset); err != nil {
			return err
		}
		if err := file.SyncData(); err != nil {
			return err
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
	_ = segment.file.Close() // The contents are no longer needed.
	if isRecycled {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.spareNumbers = append(d.spareNumbers, segment.number)
	}
	return nil
}
