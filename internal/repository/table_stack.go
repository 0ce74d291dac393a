package repository

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

// tableStack is the shard table of a snapshot with its base tables. A table that listed whole chains
// would cost 2 to 4 KB per shard in every snapshot (journal/repository-format.md).
type tableStack struct {
	// references and tables are newest first. Element 0 is the snapshot's own table.
	references []tableReference
	tables     []shardTable
	// shards has the whole chains. The chain of shards[i] needs depths[i] base tables.
	shards []Shard
	depths []int
}

func (r *Repository) readTableStack(ctx context.Context, manifest Manifest) (tableStack, error) {
	if err := manifest.validate(); err != nil {
		return tableStack{}, err
	}
	var budget tableBudget
	own, err := r.readTable(ctx, manifest.getTableReference(), &budget)
	if err != nil {
		return tableStack{}, err
	}
	stack := tableStack{references: append([]tableReference{manifest.getTableReference()}, own.bases...), tables: make([]shardTable, 1+len(own.bases))}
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

func (r *Repository) readTable(ctx context.Context, reference tableReference, budget *tableBudget) (shardTable, error) {
	path := reference.getPath()
	limitErr := fmt.Errorf("%s: the shard tables exceed the limit of %d bytes: %w", path, maxShardTableBytes, base.ErrCorrupt)
	if budget.storedBytes.Add(reference.size) > computeFrameLimit(maxShardTableBytes) {
		return shardTable{}, limitErr
	}
	encoded, err := r.readEncodedTable(ctx, reference)
	if err != nil {
		return shardTable{}, err
	}
	// decodeTable reports a frame without a valid size.
	if size, _ := readContentSize(encoded, maxShardTableBytes); budget.contentBytes.Add(int64(size)) > maxShardTableBytes {
		return shardTable{}, limitErr
	}
	var table shardTable
	if pace.RunLongStep(func() { table, err = decodeTable(encoded) }); err != nil {
		return shardTable{}, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

// readEncodedTable returns the stored bytes of a table, after checking their hash.
func (r *Repository) readEncodedTable(ctx context.Context, reference tableReference) ([]byte, error) {
	// The extra byte detects appended data.
	encoded := make([]byte, reference.size+1)
	length, err := r.driver.ReadAt(ctx, reference.getPath(), encoded, 0)
	if err != nil {
		return nil, r.confirmNotFound(ctx, err)
	}
	encoded = encoded[:length]
	var hash Hash
	if pace.RunLongStep(func() { hash = sha256.Sum256(encoded) }); hash != reference.hash {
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
	s.shards, s.depths = slices.Clone(s.tables[0].shards), make([]int, manifest.ShardCount)
	for index := range s.shards {
		pace.YieldProcessor(index)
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
			s.depths[index] = depth
		}
		s.shards[index].Pieces = chain
	}
	for index := range s.shards {
		pace.YieldProcessor(index)
		if err := checkChain(&s.shards[index], index, clusterID); err != nil {
			return err
		}
	}
	return nil
}

// CountSharedPieces returns the length of the common prefix of two chains.
func CountSharedPieces(first, second []Piece) int {
	count := 0
	for count < min(len(first), len(second)) && first[count] == second[count] {
		count++
	}
	return count
}
