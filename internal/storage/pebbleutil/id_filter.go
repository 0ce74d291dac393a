package pebbleutil

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/lirawell/stillpoint/internal/base/cpucache"
)

const (
	idBlockBytes = 64
	// idsPerBlock gives 16 bits to each id, and 0.1% false positives.
	idsPerBlock = 32
)

// idFilter is a split-block Bloom filter of transaction ids, whatever their buckets. An id sets one bit in
// each of the eight little-endian words of one block. Pebble's filter hashes a key again for every file,
// and cannot be prefetched.
type idFilter []byte

func buildIDFilter(hashes []uint64) idFilter {
	filter := make(idFilter, (len(hashes)+idsPerBlock-1)/idsPerBlock*idBlockBytes)
	for _, hash := range hashes {
		block, bitNumbers := filter.selectBlock(hash), selectBitNumbers(hash)
		for ; len(block) > 0; block, bitNumbers = block[8:], bitNumbers>>6 {
			binary.LittleEndian.PutUint64(block, binary.LittleEndian.Uint64(block)|1<<(bitNumbers&63))
		}
	}
	return filter
}

// selectBlock needs a filter that is not empty.
func (f idFilter) selectBlock(hash uint64) []byte {
	return f[(hash>>32)*uint64(len(f)/idBlockBytes)>>32*idBlockBytes:][:idBlockBytes]
}

// selectBitNumbers returns eight numbers of six bits.
func selectBitNumbers(hash uint64) uint64 { return hash * 0x9e3779b97f4a7c15 >> 16 }

func (f idFilter) mayContain(hash uint64) bool {
	if len(f) == 0 {
		return false
	}
	block, bitNumbers, conjunction := f.selectBlock(hash), selectBitNumbers(hash), uint64(1)
	for ; len(block) >= 8; block, bitNumbers = block[8:], bitNumbers>>6 {
		conjunction &= binary.LittleEndian.Uint64(block) >> (bitNumbers & 63)
	}
	return conjunction != 0
}

func (f *sstableFile) getIDFilter() (filter idFilter, isLoaded bool) {
	if part := f.filters[classID].part.Load(); part != nil {
		return part.data, part.isIDFilter
	}
	return nil, false
}

// visitIDFilters calls visit with the filter of each file that may overlap [first, last], which are keys of
// one id. It returns false if visit does, or if a filter is not in memory. It needs no reference to s.
func (s *FileSet) visitIDFilters(first, last []byte, visit func(filter idFilter, hash uint64) bool) bool {
	if s == nil {
		return false
	}
	id, _ := s.cache.policy.ParseID(first)
	hash, partition := xxhash.Sum64(id), s.findPartition(first)
	for _, filter := range partition.idFilters {
		if !visit(filter, hash) {
			return false
		}
	}
	for _, run := range partition.searchedRuns {
		for _, file := range run[findFile(run, first):] {
			if bytes.Compare(file.info.Smallest.UserKey, last) > 0 {
				break
			}
			if filter, isLoaded := file.getIDFilter(); !isLoaded || !visit(filter, hash) {
				return false
			}
		}
	}
	return true
}

// ExcludesID reports whether the filters show that an id has no record from its key first to its key
// last. It does no I/O, and writes no shared memory. s may be nil or released.
func (s *FileSet) ExcludesID(first, last []byte) bool {
	return s.visitIDFilters(first, last, func(filter idFilter, hash uint64) bool { return !filter.mayContain(hash) })
}

// PrefetchID loads what ExcludesID reads into the CPU cache.
func (s *FileSet) PrefetchID(first, last []byte) {
	s.visitIDFilters(first, last, func(filter idFilter, hash uint64) bool {
		if len(filter) > 0 {
			cpucache.PrefetchElements(filter.selectBlock(hash), idBlockBytes)
		}
		return true
	})
}
