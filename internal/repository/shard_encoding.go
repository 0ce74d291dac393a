package repository

import (
	"fmt"
	"math"

	"github.com/lirawell/stillpoint/internal/base"
)

// EncodeDescriptor returns shard in the form of an entry of a shard table.
func EncodeDescriptor(shard Shard) []byte { return appendEntry(nil, shard) }

// DecodeDescriptor is the inverse of EncodeDescriptor. It checks all names and bounds.
func DecodeDescriptor(descriptor []byte) (Shard, error) { return decodeEntry(descriptor, make(idSet)) }

// EncodeShards returns the descriptors of shards, concatenated. They need not cover a cluster.
func EncodeShards(shards []Shard) []byte {
	data := base.AppendUvarints(nil, uint64(len(shards)))
	for _, shard := range shards {
		data = appendEntry(data, shard)
	}
	return data
}

// DecodeShards is the inverse of EncodeShards.
func DecodeShards(encoded []byte) ([]Shard, error) {
	decoder, ids := base.NewDecoder(encoded), make(idSet)
	shards := make([]Shard, readBounded(&decoder, "shard count", base.SlotCount))
	for index := range shards {
		shards[index] = readEntry(&decoder, ids)
	}
	return shards, finishDecoding(&decoder)
}

func appendEntry(data []byte, shard Shard) []byte {
	data = base.AppendUvarints(data, uint64(shard.ID), shard.AfterIndex, shard.AppliedIndex, shard.Term, uint64(shard.Node), uint64(shard.ClockMillis), uint64(len(shard.Pieces)))
	for _, piece := range shard.Pieces {
		pack := piece.Pack
		for _, field := range []string{pack.SnapshotID, pack.Name, pack.KeyID} {
			data = base.AppendBytes(data, []byte(field))
		}
		data = base.AppendUvarints(data, uint64(pack.Size), uint64(pack.Checksum), uint64(pack.HeaderBytes),
			uint64(piece.Offset), uint64(piece.Length), uint64(piece.RootLength), piece.AppliedIndex,
			uint64(piece.RecordCount), uint64(piece.LogicalBytes), uint64(max(piece.LiveBytes, 0)), uint64(piece.MemoryBytes))
		data = base.AppendBytes(data, piece.RootHash[:])
		data = base.AppendUvarints(data, piece.AfterIndex, uint64(piece.Checksum))
	}
	return data
}

func decodeEntry(data []byte, ids idSet) (Shard, error) {
	decoder := base.NewDecoder(data)
	shard := readEntry(&decoder, ids)
	return shard, finishDecoding(&decoder)
}

func readEntry(decoder *base.Decoder, ids idSet) Shard {
	shard := Shard{
		ID:           base.ShardID(readBounded(decoder, "shard id", base.SlotCount)),
		AfterIndex:   decoder.ReadUvarint(),
		AppliedIndex: decoder.ReadUvarint(),
		Term:         decoder.ReadUvarint(),
		Node:         base.NodeID(readBounded(decoder, "node id", math.MaxUint32)),
		ClockMillis:  readBounded(decoder, "clock", math.MaxInt64),
	}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		pack := decodePack(decoder, ids)
		pack.HeaderBytes = readBounded(decoder, "header bytes", min(pack.Size, ageChunkBytes))
		piece := decodePiece(decoder, pack)
		piece.AfterIndex = decoder.ReadUvarint()
		piece.Checksum = uint32(readBounded(decoder, "piece checksum", math.MaxUint32))
		shard.Pieces = append(shard.Pieces, piece)
	}
	return shard
}

// decodePiece reads the fields of a piece that both formats have.
func decodePiece(decoder *base.Decoder, pack Pack) Piece {
	piece := Piece{Pack: pack}
	piece.Offset = readBounded(decoder, "piece offset", pack.Size)
	piece.Length = readBounded(decoder, "piece length", pack.Size-piece.Offset)
	piece.RootLength = readBounded(decoder, "root length", piece.Length)
	piece.AppliedIndex = decoder.ReadUvarint()
	piece.RecordCount = readBounded(decoder, "record count", maxPackBytes)
	piece.LogicalBytes = readBounded(decoder, "logical bytes", maxPackBytes)
	piece.LiveBytes = readBounded(decoder, "live bytes", maxPackBytes)
	piece.MemoryBytes = readBounded(decoder, "memory bytes", maxChainMemoryBytes)
	piece.RootHash = *readHash(decoder)
	return piece
}

func finishDecoding(decoder *base.Decoder) error {
	if decoder.Len() > 0 {
		decoder.Fail("end of the entry")
	}
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("decode shard: %w", err)
	}
	return nil
}

// idSet holds the snapshot ids that are known to be valid. A table repeats each one for many packs.
type idSet map[string]string

func (s idSet) readID(decoder *base.Decoder) string {
	field := decoder.ReadBytes()
	id, isValid := s[string(field)]
	if !isValid {
		id = string(field)
		if _, _, err := ParseID(id); err != nil {
			decoder.Fail(fmt.Sprintf("name (%v)", err))
			return ""
		}
		s[id] = id
	}
	return id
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

func decodePack(decoder *base.Decoder, ids idSet) Pack {
	pack := Pack{
		SnapshotID: ids.readID(decoder),
		Name:       string(decoder.ReadBytes()),
		KeyID:      string(decoder.ReadBytes()),
		Size:       readBounded(decoder, "pack size", maxPackBytes),
		Checksum:   uint32(readBounded(decoder, "pack checksum", math.MaxUint32)),
	}
	if !isObjectName(pack.Name) || pack.KeyID != "" && !isObjectName(pack.KeyID) {
		decoder.Fail(fmt.Sprintf("pack name %.100q or key id %.100q", pack.Name, pack.KeyID))
	}
	return pack
}
