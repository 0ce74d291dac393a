package repository

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// MaxChainLength is the highest number of pieces of one shard in a snapshot.
	MaxChainLength = 64

	shardTableVersion = 1
	// The remaining limits bound the memory that a hostile repository can make a reader allocate.
	maxShardTableBytes  = 256 << 20
	maxChainMemoryBytes = 512 << 20
	maxPackBytes        = 1 << 46
)

// Pack describes an object that holds the pieces written by one PackWriter.
type Pack struct {
	// SnapshotID is the attempt that wrote the pack.
	SnapshotID string `json:"snapshot_id"`
	Name       string `json:"name"`
	// Size and Checksum (CRC-32C) cover the stored bytes, so that a scrub needs no decryption key.
	Size     int64  `json:"size"`
	Checksum uint32 `json:"checksum"`
	// KeyID identifies the recipients of an encrypted pack. It is empty for a plaintext pack.
	KeyID string `json:"key_id,omitempty"`
}

// GetPath returns the name of the pack relative to the repository.
func (p Pack) GetPath() string { return dataPrefix + p.SnapshotID + "/" + p.Name }

// Piece describes the sorted records of one shard at one Raft index: all of them if it is the first
// piece of a chain, and otherwise those that differ from the earlier pieces.
type Piece struct {
	Pack Pack `json:"pack"`
	// Offset and Length locate the piece in the plaintext of the pack. The root is its last
	// RootLength bytes.
	Offset     int64 `json:"offset"`
	Length     int64 `json:"length"`
	RootLength int64 `json:"root_length"`
	RootHash   Hash  `json:"root_hash"`

	AppliedIndex uint64 `json:"applied_index"`
	// RecordCount includes tombstones. LogicalBytes is the total length of the keys and values.
	RecordCount  int64 `json:"record_count"`
	LogicalBytes int64 `json:"logical_bytes"`
	// LiveBytes is the exporter's estimate of the shard's logical size at AppliedIndex. It decides when
	// a chain is replaced by a full piece; readers ignore it.
	LiveBytes int64 `json:"live_bytes"`
	// MemoryBytes is the decompressed size of the root plus that of the largest block.
	MemoryBytes int64 `json:"memory_bytes"`
}

// Shard describes one shard at the cut of a snapshot.
type Shard struct {
	ID           base.ShardID `json:"id"`
	AppliedIndex uint64       `json:"applied_index"`
	// Node led the shard in Term.
	Term uint64      `json:"term"`
	Node base.NodeID `json:"node"`
	// Pieces is the chain, oldest first. It may be empty if the shard has no records.
	Pieces []Piece `json:"pieces"`
}

// ListPacks returns the distinct packs that shards refer to, in order of first reference.
func ListPacks(shards []Shard) []Pack {
	packs, _ := indexPacks(shards)
	return packs
}

func indexPacks(shards []Shard) (packs []Pack, indexes map[Pack]int) {
	indexes = make(map[Pack]int)
	for _, shard := range shards {
		for _, piece := range shard.Pieces {
			if _, isIndexed := indexes[piece.Pack]; !isIndexed {
				indexes[piece.Pack] = len(packs)
				packs = append(packs, piece.Pack)
			}
		}
	}
	return packs, indexes
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// EncodeShards returns shards in the format of a shard table. They need not cover a cluster.
func EncodeShards(shards []Shard) []byte {
	packs, packIndexes := indexPacks(shards)
	data := appendUvarints(nil, shardTableVersion, uint64(len(packs)))
	for _, pack := range packs {
		for _, field := range []string{pack.SnapshotID, pack.Name, pack.KeyID} {
			data = base.AppendBytes(data, []byte(field))
		}
		data = appendUvarints(data, uint64(pack.Size), uint64(pack.Checksum))
	}
	data = appendUvarints(data, uint64(len(shards)))
	for _, shard := range shards {
		data = appendUvarints(data, uint64(shard.ID), shard.AppliedIndex, shard.Term, uint64(shard.Node), uint64(len(shard.Pieces)))
		for _, piece := range shard.Pieces {
			data = appendUvarints(data, uint64(packIndexes[piece.Pack]), uint64(piece.Offset), uint64(piece.Length), uint64(piece.RootLength),
				piece.AppliedIndex, uint64(piece.RecordCount), uint64(piece.LogicalBytes), uint64(max(piece.LiveBytes, 0)), uint64(piece.MemoryBytes))
			data = base.AppendBytes(data, piece.RootHash[:])
		}
	}
	return appendCompressed(nil, data)
}

// DecodeShards is the inverse of EncodeShards. It checks all names and bounds.
func DecodeShards(encoded []byte) ([]Shard, error) {
	data, err := decompress(nil, encoded, maxShardTableBytes)
	if err != nil {
		return nil, err
	}
	decoder := base.NewDecoder(data)
	if version := decoder.ReadUvarint(); decoder.Err() == nil && version != shardTableVersion {
		return nil, fmt.Errorf("shard table has version %d, this program reads version %d", version, shardTableVersion)
	}
	var packs []Pack
	for count := readBounded(&decoder, "pack count", base.SlotCount*MaxChainLength); count > 0 && decoder.Err() == nil; count-- {
		packs = append(packs, decodePack(&decoder))
	}
	shards := make([]Shard, readBounded(&decoder, "shard count", base.SlotCount))
	for index := range shards {
		shards[index] = decodeShard(&decoder, packs)
	}
	if decoder.Len() > 0 {
		decoder.Fail("end of shard table")
	}
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	return shards, nil
}

// readBounded reads an integer from 0 to limit. It fails the decoder and returns 0 for a higher one.
func readBounded(decoder *base.Decoder, field string, limit int64) int64 {
	value := decoder.ReadUvarint()
	if limit < 0 || value > uint64(limit) {
		decoder.Fail(fmt.Sprintf("%s %d (the limit is %d)", field, value, limit))
		return 0
	}
	return int64(value)
}

// readHash returns a hash that aliases the decoder's data.
func readHash(decoder *base.Decoder) *Hash {
	field := decoder.ReadBytes()
	if len(field) != len(Hash{}) {
		decoder.Fail("hash")
		return new(Hash)
	}
	return (*Hash)(field)
}

func decodePack(decoder *base.Decoder) Pack {
	pack := Pack{
		SnapshotID: string(decoder.ReadBytes()),
		Name:       string(decoder.ReadBytes()),
		KeyID:      string(decoder.ReadBytes()),
		Size:       readBounded(decoder, "pack size", maxPackBytes),
		Checksum:   uint32(readBounded(decoder, "pack checksum", math.MaxUint32)),
	}
	if _, err := formatDataName(pack.SnapshotID, pack.Name); err != nil {
		decoder.Fail(fmt.Sprintf("pack name (%v)", err))
	}
	if pack.KeyID != "" && !objectNamePattern.MatchString(pack.KeyID) {
		decoder.Fail("key id")
	}
	return pack
}

func decodeShard(decoder *base.Decoder, packs []Pack) Shard {
	shard := Shard{
		ID:           base.ShardID(readBounded(decoder, "shard id", base.SlotCount)),
		AppliedIndex: decoder.ReadUvarint(),
		Term:         decoder.ReadUvarint(),
		Node:         base.NodeID(readBounded(decoder, "node id", math.MaxUint32)),
	}
	pieceCount := int(readBounded(decoder, "chain length", MaxChainLength))
	shard.Pieces = slices.Grow(shard.Pieces, pieceCount)
	availableMemory := int64(maxChainMemoryBytes)
	for range pieceCount {
		packIndex := readBounded(decoder, "pack index", int64(len(packs)-1))
		if decoder.Err() != nil {
			break
		}
		piece := Piece{Pack: packs[packIndex]}
		piece.Offset = readBounded(decoder, "piece offset", piece.Pack.Size)
		piece.Length = readBounded(decoder, "piece length", piece.Pack.Size-piece.Offset)
		piece.RootLength = readBounded(decoder, "root length", piece.Length)
		piece.AppliedIndex = decoder.ReadUvarint()
		piece.RecordCount = readBounded(decoder, "record count", maxPackBytes)
		piece.LogicalBytes = readBounded(decoder, "logical bytes", maxPackBytes)
		piece.LiveBytes = readBounded(decoder, "live bytes", maxPackBytes)
		piece.MemoryBytes = readBounded(decoder, "memory bytes", availableMemory)
		piece.RootHash = *readHash(decoder)
		availableMemory -= piece.MemoryBytes
		shard.Pieces = append(shard.Pieces, piece)
	}
	return shard
}

// checkCoverage returns an error unless shards has each of the shards 1 to shardCount once, in
// order, and each chain belongs to clusterID and is ordered by applied index.
func checkCoverage(shards []Shard, shardCount int, clusterID string) error {
	if len(shards) != shardCount {
		return fmt.Errorf("shard table has %d shards, expected %d", len(shards), shardCount)
	}
	idPrefix := clusterID + "-"
	for index, shard := range shards {
		if int(shard.ID) != index+1 {
			return fmt.Errorf("shard table has shard %d instead of shard %d", shard.ID, index+1)
		}
		var previousIndex uint64
		for _, piece := range shard.Pieces {
			if !strings.HasPrefix(piece.Pack.SnapshotID, idPrefix) {
				return fmt.Errorf("shard %d refers to pack %s, which is not of cluster %s", shard.ID, piece.Pack.GetPath(), clusterID)
			}
			if piece.AppliedIndex < previousIndex || piece.AppliedIndex > shard.AppliedIndex {
				return fmt.Errorf("shard %d has a piece at index %d, expected %d to %d", shard.ID, piece.AppliedIndex, previousIndex, shard.AppliedIndex)
			}
			previousIndex = piece.AppliedIndex
		}
	}
	return nil
}
