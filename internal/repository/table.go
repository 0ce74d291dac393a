package repository

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// maxTableCount bounds the tables of one manifest. Merging keeps the count near 20 at any size.
const maxTableCount = 1024

// maxLookupShardCount is the largest range of shards whose blocks are cached, because adjacent ranges share them.
const maxLookupShardCount = 32

// TableReference names a shard table and fixes its contents. The table is the object data/ID/NAME, and
// has the form of a plaintext pack with one piece, whose records are the entries of all shards. So a
// reader can stream a table, or look up one shard in it.
type TableReference struct {
	ID         string `json:"id"`
	Name       string `json:"name"`
	Size       int64  `json:"size"`
	RootLength int64  `json:"root_length"`
	RootHash   Hash   `json:"root_hash"`
}

func (t TableReference) validate(clusterID string) error {
	path, err := formatDataName(t.ID, t.Name)
	if err == nil && (getClusterID(t.ID) != clusterID || t.RootLength < 1 || t.RootLength > t.Size || t.Size > maxPackBytes) {
		return fmt.Errorf("table %s with %d bytes and a root of %d is not a table of cluster %s", path, t.Size, t.RootLength, clusterID)
	}
	return err
}

func (t TableReference) getPiece() Piece {
	return Piece{
		Pack:   Pack{SnapshotID: t.ID, Name: t.Name, Size: t.Size},
		Length: t.Size, RootLength: t.RootLength, RootHash: t.RootHash, MemoryBytes: maxRootBytes + maxBlockBytes,
	}
}

func formatEntryKey(id base.ShardID) []byte { return binary.BigEndian.AppendUint16(nil, uint16(id)) }

// writeTable stores the entries that produce passes to its argument, in order of shard id. Repeating it
// succeeds if the entries are the same. Otherwise it returns driver.ErrExists.
func (r *Repository) writeTable(ctx context.Context, id, name string, produce func(add func(Shard) error) error) (TableReference, error) {
	writer, err := r.encodeTable(ctx, id, name, produce)
	if err != nil {
		return TableReference{}, err
	}
	return r.commitTable(ctx, writer)
}

// encodeTable is the first half of writeTable, and makes nothing visible. The caller aborts the result, or calls commitTable.
func (r *Repository) encodeTable(ctx context.Context, id, name string, produce func(add func(Shard) error) error) (*PackWriter, error) {
	writer, err := r.newPlaintextWriter(ctx, id, name)
	if err != nil {
		return nil, err
	}
	var entry []byte
	ids := make(idSet)
	err = produce(func(shard Shard) error {
		entry = appendEntry(entry[:0], shard)
		// Decoding applies the checks of a reader before the entry is stored.
		if _, err := decodeEntry(entry, ids); err != nil {
			return err
		}
		return writer.Add(formatEntryKey(shard.ID), entry)
	})
	if err := errors.Join(err, writer.FinishPiece(0)); err != nil {
		writer.Abort()
		return nil, err
	}
	return writer, nil
}

func (r *Repository) commitTable(ctx context.Context, writer *PackWriter) (TableReference, error) {
	_, err := writer.Commit()
	piece, pack := writer.pieces[0], writer.object.pack
	if errors.Is(err, driver.ErrExists) {
		// Without a checksum, the check compares the hashes.
		piece.Checksum = 0
		if checkErr := NewPackChecker(r).CheckPiece(ctx, piece, nil); !IsDamage(checkErr) {
			err = checkErr
		}
	}
	return TableReference{ID: pack.SnapshotID, Name: pack.Name, Size: piece.Length, RootLength: piece.RootLength, RootHash: piece.RootHash}, err
}

// CheckTable reads all of table, and compares its hashes. It decodes no entry.
func (r *Repository) CheckTable(ctx context.Context, table TableReference) error {
	return NewPackChecker(r).CheckPiece(ctx, table.getPiece(), nil)
}

// visitEntries combines the entries of the shards first to last in tables, which are oldest first.
func (r *Repository) visitEntries(ctx context.Context, tables []TableReference, first, last base.ShardID, visit func(Shard) error) error {
	iterators := make([]*Iterator, len(tables))
	newIterator := NewPieceReader(r).NewIterator
	if last-first < maxLookupShardCount {
		newIterator = NewPieceReader(r).NewLookupIterator
	}
	// The iterators outlive this call, so they use ctx.
	err := runParallel(ctx, len(tables), func(_ context.Context, index int) error {
		iterators[index] = newIterator(ctx, []Piece{tables[index].getPiece()})
		iterators[index].SeekGE(formatEntryKey(first))
		return iterators[index].Err()
	})
	if err != nil {
		return fmt.Errorf("read shard table: %w", err)
	}
	ids := make(idSet)
	for id := first; id <= last; id++ {
		var shard Shard
		for index, iterator := range iterators {
			entry, err := findEntry(iterator, id, getClusterID(tables[index].ID), ids)
			if err == nil {
				err = shard.extend(entry)
			}
			if err != nil {
				return fmt.Errorf("read shard table %s: %w", tables[index].getPiece().Pack.GetPath(), err)
			}
		}
		// A single table stays as it is, so that collection sees every pack that its cut adopted.
		if len(tables) > 1 {
			shard.Pieces = reduceChain(shard.Pieces)
		}
		if err := visit(shard); err != nil {
			return err
		}
	}
	return nil
}

func findEntry(table *Iterator, id base.ShardID, clusterID string, ids idSet) (entry Shard, err error) {
	key := formatEntryKey(id)
	if table.SeekGE(key) && bytes.Equal(table.Key(), key) {
		entry, err = decodeEntry(table.Value(), ids)
	}
	if err := errors.Join(err, table.Err()); err != nil {
		return Shard{}, err
	}
	if entry.ID != id {
		return Shard{}, fmt.Errorf("shard %d has no entry: %w", id, base.ErrCorrupt)
	}
	if err := checkEntry(entry, clusterID); err != nil {
		return Shard{}, fmt.Errorf("%w: %w", err, base.ErrCorrupt)
	}
	return entry, nil
}

// VisitShardRange calls visit for the shards first to last of manifest, in order, with their whole
// chains. An error from visit is returned unchanged.
func (r *Repository) VisitShardRange(ctx context.Context, manifest Manifest, first, last base.ShardID, visit func(Shard) error) error {
	if err := manifest.validate(); err != nil {
		return err
	}
	if first < 1 || first > last || int(last) > manifest.ShardCount {
		return fmt.Errorf("shards %d to %d are not among the %d of %s", first, last, manifest.ShardCount, manifest.ID)
	}
	if manifest.isFormat1() {
		stack, err := r.readTableStack(ctx, manifest)
		for id := first; id <= last && err == nil; id++ {
			err = visit(stack.shards[id-1])
		}
		return err
	}
	return r.visitEntries(ctx, manifest.Tables, first, last, func(shard Shard) error {
		shard.Pieces = slices.Clip(reduceChain(shard.Pieces))
		if shard.InheritsBase() && len(shard.Pieces) > 0 && shard.Pieces[0].AfterIndex == 0 {
			shard.AfterIndex = 0 // A base has replaced the parent.
		}
		if isInherited := shard.InheritsBase() && manifest.Parent != nil; shard.AfterIndex != 0 && !isInherited {
			return fmt.Errorf("the chain of shard %d in %s starts after index %d, expected 0: %w", shard.ID, manifest.ID, shard.AfterIndex, base.ErrCorrupt)
		}
		return visit(shard)
	})
}

// VisitShards is VisitShardRange for all shards. It holds one chain in memory at a time.
func (r *Repository) VisitShards(ctx context.Context, manifest Manifest, visit func(Shard) error) error {
	return r.VisitShardRange(ctx, manifest, 1, base.ShardID(manifest.ShardCount), visit)
}

// ReadShard returns one shard of manifest with its whole chain.
func (r *Repository) ReadShard(ctx context.Context, manifest Manifest, id base.ShardID) (result Shard, err error) {
	err = r.VisitShardRange(ctx, manifest, id, id, func(shard Shard) error {
		result = shard
		return nil
	})
	return result, err
}

// ReadShards returns all shards of manifest with their whole chains. Those of a large cluster take
// gigabytes, so a server uses VisitShards.
func (r *Repository) ReadShards(ctx context.Context, manifest Manifest) (shards []Shard, err error) {
	err = r.VisitShards(ctx, manifest, func(shard Shard) error {
		shards = append(shards, shard)
		return nil
	})
	return shards, err
}

// visitOwnEntries calls visit for each shard, with the pieces that the cut of manifest added. In format
// 1 it passes the whole chains.
func (r *Repository) visitOwnEntries(ctx context.Context, manifest Manifest, visit func(Shard) error) error {
	if manifest.isFormat1() {
		return r.VisitShards(ctx, manifest, visit)
	}
	return r.visitEntries(ctx, manifest.Tables[len(manifest.Tables)-1:], 1, base.ShardID(manifest.ShardCount), visit)
}

// ReadPositions returns the shards of manifest without pieces. It reads only the cut's own table.
func (r *Repository) ReadPositions(ctx context.Context, manifest Manifest) (positions []Shard, err error) {
	err = r.visitOwnEntries(ctx, manifest, func(shard Shard) error {
		shard.AfterIndex, shard.Pieces = 0, nil
		positions = append(positions, shard)
		return nil
	})
	return positions, err
}
