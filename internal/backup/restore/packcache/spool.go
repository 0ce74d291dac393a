package packcache

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
)

// pageBytes of a spooled block have one checksum, so that a bad disk is not mistaken for damage in the repository.
const pageBytes = 16 << 10

var (
	errSpoolFull    = errors.New("the pack cache has no space")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// File holds the blocks of a Server. It is safe for concurrent use, apart from Close.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// spool is an append-only file of at most capacityBytes. It is safe for concurrent use.
type spool struct {
	capacityBytes int64

	// fileMutex is held for reading during I/O. file is nil after close.
	fileMutex sync.RWMutex
	file      File

	sizeMutex sync.Mutex
	size      int64
}

// extent is a range of a spool.
type extent struct {
	offset, length int64
	// checksums has the CRC-32C of each page, once the extent is written.
	checksums []uint32
}

func (s *spool) allocateExtent(length int64) (extent, error) {
	s.sizeMutex.Lock()
	defer s.sizeMutex.Unlock()
	if s.size+length > s.capacityBytes {
		return extent{}, errSpoolFull
	}
	s.size += length
	return extent{offset: s.size - length, length: length}, nil
}

func (s *spool) useFile(use func(File) (int, error)) error {
	s.fileMutex.RLock()
	defer s.fileMutex.RUnlock()
	if s.file == nil {
		return errSpoolFull
	}
	_, err := use(s.file)
	return err
}

func (s *spool) writeExtent(target *extent, data []byte) error {
	for page := range slices.Chunk(data, pageBytes) {
		target.checksums = append(target.checksums, crc32.Checksum(page, castagnoliTable))
	}
	return s.useFile(func(file File) (int, error) { return file.WriteAt(data, target.offset) })
}

// readExtent returns length bytes from offset in source, which has them.
func (s *spool) readExtent(source extent, offset, length int64) ([]byte, error) {
	pageIndex := offset / pageBytes
	start, end := pageIndex*pageBytes, min((offset+length+pageBytes-1)/pageBytes*pageBytes, source.length)
	data := make([]byte, end-start)
	if err := s.useFile(func(file File) (int, error) { return file.ReadAt(data, source.offset+start) }); err != nil {
		return nil, err
	}
	for page := range slices.Chunk(data, pageBytes) {
		if crc32.Checksum(page, castagnoliTable) != source.checksums[pageIndex] {
			return nil, fmt.Errorf("checksum mismatch at offset %d of the pack cache", source.offset+pageIndex*pageBytes)
		}
		pageIndex++
	}
	return data[offset-start:][:length], nil
}

func (s *spool) close() {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed any more.
		s.file = nil
	}
}
