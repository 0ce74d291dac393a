package repository

import (
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

const (
	// MaxChainLength is the highest number of pieces of one shard in a snapshot.
	MaxChainLength = 64

	// maxChainMemoryBytes bounds the memory that a hostile chain can make a reader allocate.
	maxChainMemoryBytes = 512 << 20
)

// Pack describes an object that holds the pieces written by one PackWriter.
type Pack struct {
	// SnapshotID is the attempt or upload job that wrote the pack.
	SnapshotID string `json:"snapshot_id"`
	Name       string `json:"name"`
	// Size and Checksum (CRC-32C) cover the stored bytes, so that a scrub needs no decryption key.
	Size     int64  `json:"size"`
	Checksum uint32 `json:"checksum"`
	// KeyID identifies the recipients of an encrypted pack. It is empty for a plaintext pack.
	KeyID string `json:"key_id,omitempty"`
	// HeaderBytes is the length of the age header and nonce of an encrypted pack.
	HeaderBytes int64 `json:"header_bytes,omitempty"`
}

// GetPath returns the name of the pack relative to the repository.
func (p Pack) GetPath() string { return dataPrefix + p.SnapshotID + "/" + p.Name }

// Piece describes the sorted records of one shard at AppliedIndex: a value or a tombstone for each
// key that an entry in (AfterIndex, AppliedIndex] touched. A base has AfterIndex 0, and all records.
type Piece struct {
	Pack Pack `json:"pack"`
	// Offset and Length locate the piece in the plaintext of the pack. The root is its last
	// RootLength bytes.
	Offset     int64 `json:"offset"`
	Length     int64 `json:"length"`
	RootLength int64 `json:"root_length"`
	RootHash   Hash  `json:"root_hash"`
	// Checksum covers the stored bytes that reading the piece needs. It is 0 in format 1.
	Checksum uint32 `json:"checksum,omitempty"`

	// AfterIndex is 0 for every piece in format 1.
	AfterIndex   uint64 `json:"after_index,omitempty"`
	AppliedIndex uint64 `json:"applied_index"`
	// RecordCount includes tombstones. LogicalBytes is the total length of the keys and values.
	RecordCount  int64 `json:"record_count"`
	LogicalBytes int64 `json:"logical_bytes"`
	// LiveBytes is the exporter's estimate of the shard's logical size at AppliedIndex. It decides when
	// a chain is replaced by a full piece; readers ignore it.
	LiveBytes int64 `json:"live_bytes"`
	// WriteTimeSeconds is a Unix time that the exporter sets for the same purpose.
	WriteTimeSeconds int64 `json:"write_time_seconds,omitempty"`
	// MemoryBytes is the decompressed size of the root plus that of the largest block.
	MemoryBytes int64 `json:"memory_bytes"`
}

// Shard describes one shard at a cut.
type Shard struct {
	ID base.ShardID `json:"id"`
	// Pieces has every change in (AfterIndex, AppliedIndex]. AfterIndex is 0 for a whole chain.
	AfterIndex   uint64 `json:"after_index,omitempty"`
	AppliedIndex uint64 `json:"applied_index"`
	// Node led the shard in Term.
	Term uint64      `json:"term"`
	Node base.NodeID `json:"node"`
	// Pieces is the chain, oldest first. It may be empty if the shard has no records.
	Pieces []Piece `json:"pieces"`
}

// ListPacks returns the distinct packs that shards refer to, in order of first reference.
func ListPacks(shards []Shard) []Pack { return indexPacks(shards).list }

// packIndex numbers distinct packs in order of first reference.
type packIndex struct {
	list    []Pack
	indexes map[Pack]int
}

func (p *packIndex) add(pieces []Piece) {
	if p.indexes == nil {
		p.indexes = make(map[Pack]int)
	}
	for _, piece := range pieces {
		if _, isIndexed := p.indexes[piece.Pack]; !isIndexed {
			p.indexes[piece.Pack] = len(p.list)
			p.list = append(p.list, piece.Pack)
		}
	}
}

func indexPacks(shards []Shard) (packs packIndex) {
	for index, shard := range shards {
		pace.YieldProcessor(index)
		packs.add(shard.Pieces)
	}
	return packs
}

// checkChain returns an error unless shard belongs at index of a shard table, and its chain belongs
// to clusterID, is ordered by applied index and fits in memory.
func checkChain(shard *Shard, index int, clusterID string) error {
	if int(shard.ID) != index+1 {
		return fmt.Errorf("shard table has shard %d instead of shard %d", shard.ID, index+1)
	}
	idPrefix := clusterID + "-"
	var previousIndex uint64
	var memoryBytes int64
	for _, piece := range shard.Pieces {
		if !strings.HasPrefix(piece.Pack.SnapshotID, idPrefix) {
			return fmt.Errorf("shard %d refers to pack %s, which is not of cluster %s", shard.ID, piece.Pack.GetPath(), clusterID)
		}
		if piece.AppliedIndex < previousIndex || piece.AppliedIndex > shard.AppliedIndex {
			return fmt.Errorf("shard %d has a piece at index %d, expected %d to %d", shard.ID, piece.AppliedIndex, previousIndex, shard.AppliedIndex)
		}
		previousIndex = piece.AppliedIndex
		memoryBytes += piece.MemoryBytes
	}
	if memoryBytes > maxChainMemoryBytes {
		return fmt.Errorf("shard %d needs %d bytes of memory to read, the limit is %d", shard.ID, memoryBytes, maxChainMemoryBytes)
	}
	return nil
}
