package repository

import (
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func encodeFormat1Table(table format1Table) []byte {
	data := base.AppendUvarints(nil, shardTableVersion, uint64(len(table.bases)))
	for _, reference := range table.bases {
		data = base.AppendBytes(data, []byte(reference.snapshotID))
		data = base.AppendBytes(base.AppendUvarints(data, uint64(reference.size)), reference.hash[:])
	}
	packs := ListPacks(table.shards)
	data = base.AppendUvarints(data, uint64(len(packs)))
	for _, pack := range packs {
		for _, field := range []string{pack.SnapshotID, pack.Name, pack.KeyID} {
			data = base.AppendBytes(data, []byte(field))
		}
		data = base.AppendUvarints(data, uint64(pack.Size), uint64(pack.Checksum))
	}
	data = base.AppendUvarints(data, uint64(len(table.shards)))
	for index, shard := range table.shards {
		data = base.AppendUvarints(data, uint64(shard.ID), shard.AppliedIndex, shard.Term, uint64(shard.Node),
			uint64(table.inheritedCounts[index]), uint64(len(shard.Pieces)))
		for _, piece := range shard.Pieces {
			data = base.AppendUvarints(data, uint64(slices.Index(packs, piece.Pack)), uint64(piece.Offset), uint64(piece.Length), uint64(piece.RootLength),
				piece.AppliedIndex, uint64(piece.RecordCount), uint64(piece.LogicalBytes), uint64(max(piece.LiveBytes, 0)), uint64(piece.MemoryBytes))
			data = base.AppendBytes(data, piece.RootHash[:])
		}
	}
	return appendCompressed(nil, data)
}

func TestInconsistentTableStacksAreRefused(t *testing.T) {
	piece := Piece{Pack: Pack{SnapshotID: "c-000001"}, MemoryBytes: maxChainMemoryBytes / 2}
	newTable := func(inheritedCount, pieceCount int) format1Table {
		return format1Table{shards: []Shard{{ID: 1, Pieces: slices.Repeat([]Piece{piece}, pieceCount)}}, inheritedCounts: []int{inheritedCount}}
	}
	for expectedText, tables := range map[string][]format1Table{
		"beyond the last base table": {newTable(1, 0), newTable(1, 1)},
		"from a chain of 1":          {newTable(2, 0), newTable(0, 1)},
		"has 0 shards":               {newTable(1, 0), {}},
		"bytes of memory":            {newTable(2, 1), newTable(0, 2)},
	} {
		stack := tableStack{references: []format1TableReference{{snapshotID: "c-000002"}, {snapshotID: "c-000001"}}, tables: tables}
		if err := stack.assembleChains(Manifest{ID: "c-000002", ShardCount: 1}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error = %v, expected %q", err, expectedText)
		}
	}
}
