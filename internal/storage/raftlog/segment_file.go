package raftlog

import (
	"fmt"
	"io/fs"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockBytes is the alignment of the offset, the length and the memory of every write.
const blockBytes = 4 << 10

// segmentFile is one open segment.
type segmentFile struct {
	number uint32
	salt   uint64
	file   vfs.File
	// size is the offset at which the segment is full.
	size int64
	// readers counts the ReadAt calls in progress.
	readers sync.WaitGroup

	// writeMutex is held during a write, and guards direct.
	writeMutex sync.Mutex
	// direct, unless nil, takes the writes. The log is rarely read, so caching it would only cost
	// CPU and evict the engine's pages.
	direct *os.File
}

// writeBlocks writes whole blocks from memory returned by allocateBlocks.
func (s *segmentFile) writeBlocks(blocks []byte, offset int64) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.direct != nil {
		_, err = s.direct.WriteAt(blocks, offset)
	} else {
		_, err = s.file.WriteAt(blocks, offset)
	}
	return err
}

func (s *segmentFile) writeHeader() error {
	block := allocateBlocks(blockBytes)
	copy(block, encodeSegmentHeader(s.number, s.salt))
	if err := s.writeBlocks(block, 0); err != nil {
		return err
	}
	return s.file.Sync()
}

// checkIsLinked fails for a deleted file, whose writes and syncs succeed but do not outlast the process.
func (s *segmentFile) checkIsLinked() error {
	if descriptor := s.file.Fd(); descriptor != vfs.InvalidFd && isUnlinked(int(descriptor)) {
		return fmt.Errorf("the files of the running node are gone: %w", fs.ErrNotExist)
	}
	return nil
}

// endDirectWrites makes later writes use the page cache. It precedes every read, because readahead
// that races with a direct write can leave a stale page, and because one read predicts more.
func (s *segmentFile) endDirectWrites() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.direct != nil {
		_ = s.direct.Close() // It buffers nothing.
		s.direct = nil
	}
}

func (s *segmentFile) close() error {
	s.endDirectWrites()
	return s.file.Close()
}

func roundUpToBlock(byteCount int) int { return (byteCount + blockBytes - 1) &^ (blockBytes - 1) }

// allocateBlocks returns aligned zero bytes. byteCount is a multiple of blockBytes.
func allocateBlocks(byteCount int) []byte {
	memory := make([]byte, byteCount+blockBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % blockBytes)
	return memory[start : start+byteCount : start+byteCount]
}
