package repository

import (
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	shardTableVersion = 1
	// maxShardTableBytes bounds the decompressed size of a table together with its base tables.
	maxShardTableBytes    = 256 << 20
	maxBaseTableCount     = 15
	maxFormat1ChainLength = 64
)

// format1Table is a decoded shard table of format 1, which release 0.1 wrote.
type format1Table struct {
	// bases has the tables that the chains continue in, newest first.
	bases []format1TableReference
	// The chain of shards[i] is the first inheritedCounts[i] pieces of its chain in bases[0], followed
	// by shards[i].Pieces.
	shards          []Shard
	inheritedCounts []int
}

// format1TableReference names the shard table of a snapshot and fixes its contents.
type format1TableReference struct {
	snapshotID string
	size       int64
	hash       Hash
}

func (t format1TableReference) getPath() string {
	return dataPrefix + t.snapshotID + "/" + ShardTableName
}

func decodeFormat1Table(encoded []byte) (table format1Table, err error) {
	data, err := decompress(nil, encoded, maxShardTableBytes)
	if err != nil {
		return format1Table{}, err
	}
	decoder, ids := base.NewDecoder(data), make(idSet)
	decoder.ReadVersion("shard table", shardTableVersion)
	table.bases = make([]format1TableReference, readBounded(&decoder, "base table count", maxBaseTableCount))
	for index := range table.bases {
		table.bases[index] = format1TableReference{ids.readID(&decoder), readBounded(&decoder, "base table size", maxShardTableBytes), *readHash(&decoder)}
	}
	var packs []Pack
	for count := readBounded(&decoder, "pack count", base.SlotCount*maxFormat1ChainLength); count > 0 && decoder.Err() == nil; count-- {
		packs = append(packs, decodePack(&decoder, ids))
	}
	table.shards = make([]Shard, readBounded(&decoder, "shard count", base.SlotCount))
	table.inheritedCounts = make([]int, len(table.shards))
	for index := range table.shards {
		table.shards[index], table.inheritedCounts[index] = decodeFormat1Shard(&decoder, packs)
		if table.inheritedCounts[index] > 0 && len(table.bases) == 0 {
			decoder.Fail("inherited count without a base table")
		}
	}
	if decoder.Len() > 0 {
		decoder.Fail("end of shard table")
	}
	if err := decoder.Err(); err != nil {
		return format1Table{}, err
	}
	return table, nil
}

func decodeFormat1Shard(decoder *base.Decoder, packs []Pack) (shard Shard, inheritedCount int) {
	shard = Shard{
		ID:           base.ShardID(readBounded(decoder, "shard id", base.SlotCount)),
		AppliedIndex: decoder.ReadUvarint(),
		Term:         decoder.ReadUvarint(),
		Node:         base.NodeID(readBounded(decoder, "node id", math.MaxUint32)),
	}
	inheritedCount = int(readBounded(decoder, "inherited count", maxFormat1ChainLength))
	pieceCount := int(readBounded(decoder, "piece count", int64(maxFormat1ChainLength-inheritedCount)))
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
