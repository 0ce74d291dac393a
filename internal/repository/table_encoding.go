package repository

import (
	"fmt"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

const (
	shardTableVersion = 1
	// maxShardTableBytes bounds the decompressed size of a table together with its base tables.
	maxShardTableBytes = 256 << 20
	maxBaseTableCount  = 15
	maxPackBytes       = 1 << 46
)

// shardTable is a decoded shard table.
type shardTable struct {
	// bases has the tables that the chains continue in, newest first.
	bases []tableReference
	// The chain of shards[i] is the first inheritedCounts[i] pieces of its chain in bases[0], followed
	// by shards[i].Pieces.
	shards          []Shard
	inheritedCounts []int
}

// tableReference names the shard table of a snapshot and fixes its contents.
type tableReference struct {
	snapshotID string
	size       int64
	hash       Hash
}

func (t tableReference) getPath() string { return dataPrefix + t.snapshotID + "/" + ShardTableName }

func encodeTable(table shardTable) []byte {
	data := base.AppendUvarints(nil, shardTableVersion, uint64(len(table.bases)))
	for _, reference := range table.bases {
		data = base.AppendBytes(data, []byte(reference.snapshotID))
		data = base.AppendBytes(base.AppendUvarints(data, uint64(reference.size)), reference.hash[:])
	}
	packs := indexPacks(table.shards)
	data = base.AppendUvarints(data, uint64(len(packs.list)))
	for _, pack := range packs.list {
		for _, field := range []string{pack.SnapshotID, pack.Name, pack.KeyID} {
			data = base.AppendBytes(data, []byte(field))
		}
		data = base.AppendUvarints(data, uint64(pack.Size), uint64(pack.Checksum))
	}
	data = base.AppendUvarints(data, uint64(len(table.shards)))
	for index, shard := range table.shards {
		pace.YieldProcessor(index)
		data = base.AppendUvarints(data, uint64(shard.ID), shard.AppliedIndex, shard.Term, uint64(shard.Node),
			uint64(table.inheritedCounts[index]), uint64(len(shard.Pieces)))
		for _, piece := range shard.Pieces {
			data = base.AppendUvarints(data, uint64(packs.indexes[piece.Pack]), uint64(piece.Offset), uint64(piece.Length), uint64(piece.RootLength),
				piece.AppliedIndex, uint64(piece.RecordCount), uint64(piece.LogicalBytes), uint64(max(piece.LiveBytes, 0)), uint64(piece.MemoryBytes))
			data = base.AppendBytes(data, piece.RootHash[:])
		}
	}
	return appendCompressed(nil, data)
}

func decodeTable(encoded []byte) (shardTable, error) { return new(tableDecoder).decodeTable(encoded) }

// tableDecoder reuses its buffers for the next table. No result refers to them.
type tableDecoder struct {
	data  []byte
	packs []Pack
	ids   idSet
}

func (t *tableDecoder) decodeTable(encoded []byte) (table shardTable, err error) {
	if t.data, err = decompress(t.data, encoded, maxShardTableBytes); err != nil {
		return shardTable{}, err
	}
	decoder := base.NewDecoder(t.data)
	if version := decoder.ReadUvarint(); decoder.Err() == nil && version != shardTableVersion {
		return shardTable{}, fmt.Errorf("shard table has version %d, this program reads version %d", version, shardTableVersion)
	}
	if t.ids == nil {
		t.ids = make(idSet)
	}
	table.bases = make([]tableReference, readBounded(&decoder, "base table count", maxBaseTableCount))
	for index := range table.bases {
		table.bases[index] = tableReference{t.ids.readID(&decoder), readBounded(&decoder, "base table size", maxShardTableBytes), *readHash(&decoder)}
	}
	t.packs = t.packs[:0]
	for count := readBounded(&decoder, "pack count", base.SlotCount*MaxChainLength); count > 0 && decoder.Err() == nil; count-- {
		pace.YieldProcessor(len(t.packs))
		t.packs = append(t.packs, decodePack(&decoder, t.ids))
	}
	table.shards = make([]Shard, readBounded(&decoder, "shard count", base.SlotCount))
	table.inheritedCounts = make([]int, len(table.shards))
	for index := range table.shards {
		pace.YieldProcessor(index)
		table.shards[index], table.inheritedCounts[index] = decodeShard(&decoder, t.packs)
		if table.inheritedCounts[index] > 0 && len(table.bases) == 0 {
			decoder.Fail("inherited count without a base table")
		}
	}
	if decoder.Len() > 0 {
		decoder.Fail("end of shard table")
	}
	if err := decoder.Err(); err != nil {
		return shardTable{}, err
	}
	return table, nil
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

func decodeShard(decoder *base.Decoder, packs []Pack) (shard Shard, inheritedCount int) {
	shard = Shard{
		ID:           base.ShardID(readBounded(decoder, "shard id", base.SlotCount)),
		AppliedIndex: decoder.ReadUvarint(),
		Term:         decoder.ReadUvarint(),
		Node:         base.NodeID(readBounded(decoder, "node id", math.MaxUint32)),
	}
	inheritedCount = int(readBounded(decoder, "inherited count", MaxChainLength))
	pieceCount := int(readBounded(decoder, "piece count", int64(MaxChainLength-inheritedCount)))
	shard.Pieces = slices.Grow(shard.Pieces, pieceCount)
	for range pieceCount {
		packIndex := readBounded(decoder, "pack index", int64(len(packs)-1))
		if decoder.Err() != nil {
			break
		}
		shard.Pieces = append(shard.Pieces, decodePiece(decoder, packs[packIndex]))
	}
	return shard, inheritedCount
}
