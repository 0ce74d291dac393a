package repository

import (
	"github.com/lirawell/stillpoint/internal/base"
)

const (
	maxPackBytes = 1 << 46
	// maxChainMemoryBytes bounds the memory that a hostile piece, or chain of format 1, can make a reader allocate.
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
	// LiveBytes is release 0.1's estimate of the shard's logical size at AppliedIndex. Later releases write 0.
	LiveBytes int64 `json:"live_bytes"`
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
	// ClockMillis replaces a lower ClockMillis in the shard's header, for this cut only.
	ClockMillis int64 `json:"clock_ms,omitempty"`
	// Pieces is the chain, oldest first. It may be empty if the shard has no records.
	Pieces []Piece `json:"pieces"`
}

// ListPacks returns the distinct packs that shards refer to, in order of first reference.
func ListPacks(shards []Shard) (packs []Pack) {
	isListed := make(map[Pack]bool)
	for _, shard := range shards {
		for _, piece := range shard.Pieces {
			if !isListed[piece.Pack] {
				isListed[piece.Pack], packs = true, append(packs, piece.Pack)
			}
		}
	}
	return packs
}
