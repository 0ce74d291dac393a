package repository

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

// tableStack is the shard table of a snapshot of format 1, with its base tables.
type tableStack struct {
	// references and tables are newest first. Element 0 is the snapshot's own table.
	references []format1TableReference
	tables     []format1Table
	// shards has the whole chains.
	shards []Shard
}

func (r *Repository) readTableStack(ctx context.Context, manifest Manifest) (tableStack, error) {
	if err := manifest.validate(); err != nil {
		return tableStack{}, err
	}
	var budget tableBudget
	own, err := r.readTable(ctx, manifest.getFormat1Table(), &budget)
	if err != nil {
		return tableStack{}, err
	}
	stack := tableStack{references: append([]format1TableReference{manifest.getFormat1Table()}, own.bases...), tables: make([]format1Table, 1+len(own.bases))}
	stack.tables[0] = own
	err = runParallel(ctx, len(own.bases), func(ctx context.Context, index int) (err error) {
		stack.tables[1+index], err = r.readTable(ctx, own.bases[index], &budget)
		return err
	})
	if err != nil {
		return tableStack{}, err
	}
	if err := stack.assembleChains(manifest); err != nil {
		return tableStack{}, fmt.Errorf("%s: %w: %w", stack.references[0].getPath(), err, base.ErrCorrupt)
	}
	return stack, nil
}

// tableBudget counts the bytes of the tables of one stack.
type tableBudget struct{ storedBytes, contentBytes atomic.Int64 }

func (r *Repository) readTable(ctx context.Context, reference format1TableReference, budget *tableBudget) (format1Table, error) {
	path := reference.getPath()
	limitErr := fmt.Errorf("%s: the shard tables exceed the limit of %d bytes: %w", path, maxShardTableBytes, base.ErrCorrupt)
	if budget.storedBytes.Add(reference.size) > computeFrameLimit(maxShardTableBytes) {
		return format1Table{}, limitErr
	}
	encoded, err := r.readEncodedTable(ctx, reference)
	if err != nil {
		return format1Table{}, err
	}
	// decodeFormat1Table reports a frame without a valid size.
	if size, _ := readContentSize(encoded, maxShardTableBytes); budget.contentBytes.Add(int64(size)) > maxShardTableBytes {
		return format1Table{}, limitErr
	}
	table, err := decodeFormat1Table(encoded)
	if err != nil {
		return format1Table{}, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

// readEncodedTable returns the stored bytes of a table, after checking their hash.
func (r *Repository) readEncodedTable(ctx context.Context, reference format1TableReference) ([]byte, error) {
	// The extra byte detects appended data.
	encoded := make([]byte, reference.size+1)
	length, err := r.readExpectedObject(ctx, reference.getPath(), encoded, 0)
	if err != nil {
		return nil, err
	}
	encoded = encoded[:length]
	if sha256.Sum256(encoded) != reference.hash {
		return nil, fmt.Errorf("checksum mismatch in %s: %w", reference.getPath(), base.ErrCorrupt)
	}
	return encoded, nil
}

// assembleChains sets shards and depths from tables, and checks them against manifest.
func (s *tableStack) assembleChains(manifest Manifest) error {
	clusterID, _, err := ParseID(manifest.ID)
	if err != nil {
		return err
	}
	for index, table := range s.tables {
		if id := s.references[index].snapshotID; len(table.shards) != manifest.ShardCount || !strings.HasPrefix(id, clusterID+"-") {
			return fmt.Errorf("shard table of %s has %d shards, expected %d of cluster %s", id, len(table.shards), manifest.ShardCount, clusterID)
		}
	}
	s.shards = slices.Clone(s.tables[0].shards)
	for index := range s.shards {
		// The chain is filled from its end. Its first missingCount pieces are in older tables.
		missingCount := s.tables[0].inheritedCounts[index]
		if missingCount == 0 {
			continue
		}
		chain := slices.Concat(make([]Piece, missingCount), s.shards[index].Pieces)
		for depth := 1; missingCount > 0; depth++ {
			if depth == len(s.tables) {
				return fmt.Errorf("shard %d inherits pieces from beyond the last base table", index+1)
			}
			start, pieces := s.tables[depth].inheritedCounts[index], s.tables[depth].shards[index].Pieces
			if missingCount > start+len(pieces) {
				return fmt.Errorf("shard %d inherits %d pieces from a chain of %d", index+1, missingCount, start+len(pieces))
			}
			if start < missingCount {
				copy(chain[start:missingCount], pieces)
				missingCount = start
			}
		}
		s.shards[index].Pieces = chain
	}
	for index := range s.shards {
		if err := checkFormat1Chain(&s.shards[index], index, clusterID); err != nil {
			return err
		}
	}
	return nil
}

// checkFormat1Chain returns an error unless shard belongs at index of a shard table, and its chain belongs
// to clusterID, is ordered by applied index and fits in memory.
func checkFormat1Chain(shard *Shard, index int, clusterID string) error {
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
