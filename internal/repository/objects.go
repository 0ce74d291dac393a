package repository

import (
	"context"
	"maps"
	"slices"
)

// Object is a pack, a shard table, or the temporary file of an unfinished one.
type Object struct {
	SnapshotID string
	Name       string
	Size       int64
}

func (o Object) getPath() string { return dataPrefix + o.SnapshotID + "/" + o.Name }

// objectSet is a set of packs and shard tables.
type objectSet map[objectKey]Object

type objectKey struct{ snapshotID, name string }

func (s objectSet) add(object Object) { s[objectKey{object.SnapshotID, object.Name}] = object }

func (s objectSet) addPacks(shard Shard) error {
	for _, piece := range shard.Pieces {
		s.add(Object{piece.Pack.SnapshotID, piece.Pack.Name, piece.Pack.Size})
	}
	return nil
}

func (s objectSet) addTables(tables []TableReference) {
	for _, table := range tables {
		s.add(Object{table.ID, table.Name, table.Size})
	}
}

// ListReferences returns all objects that manifest needs, in any order: its packs and its shard tables.
func (r *Repository) ListReferences(ctx context.Context, manifest Manifest) ([]Object, error) {
	references := make(objectSet)
	err := r.addReferences(ctx, manifest, references)
	for parent := manifest.Parent; parent != nil && err == nil; parent = parent.Parent {
		err = r.addReferences(ctx, *parent, references)
	}
	return slices.Collect(maps.Values(references)), err
}

// addReferences adds the objects that manifest needs, apart from those of its ancestors. After an error it has added only some of them.
func (r *Repository) addReferences(ctx context.Context, manifest Manifest, references objectSet) error {
	if !manifest.isFormat1() {
		references.addTables(manifest.Tables)
		return r.VisitShards(ctx, manifest, references.addPacks)
	}
	stack, err := r.readTableStack(ctx, manifest)
	for _, table := range stack.references {
		references.add(Object{table.snapshotID, ShardTableName, table.size})
	}
	for _, shard := range stack.shards {
		_ = references.addPacks(shard)
	}
	return err
}
