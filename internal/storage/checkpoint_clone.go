package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// ReplicaPatch holds the changes that turn a replica of a checkpoint into a group of another generation. Its keys and the
// lower bounds of its ranges must not descend. It is not safe for concurrent use.
type ReplicaPatch struct {
	id       base.GroupID
	space    keyspace
	files    stagedFiles
	expiries expirySorter
	key      []byte
}

// NewPatch returns an empty patch for the group id, whose shard the checkpoint must have.
func (r *CheckpointReader) NewPatch(id base.GroupID) *ReplicaPatch {
	space := r.GetReplica(id.Shard()).space
	return &ReplicaPatch{
		id: id, space: space, files: stagedFiles{engine: r.engine, fileBytes: flushFileBytes}, expiries: expirySorter{engine: r.engine, space: space},
	}
}

// Set sets the value of key.
func (p *ReplicaPatch) Set(key, value []byte) error {
	p.key = p.space.appendKey(p.key[:0], sectionRecords, key)
	if err := p.files.set(p.key, value); err != nil {
		return err
	}
	return p.expiries.addRecord(p.id, key, value)
}

// Delete removes key.
func (p *ReplicaPatch) Delete(key []byte) error {
	p.key = p.space.appendKey(p.key[:0], sectionRecords, key)
	return p.files.delete(p.key)
}

// DeleteRange removes the checkpoint's keys in [lower, upper), but none that the patch sets.
func (p *ReplicaPatch) DeleteRange(lower, upper []byte) error {
	return p.files.deleteRange(p.space.encodeBounds(sectionRecords, lower, upper))
}

// Finish completes and syncs the files. The group will have a zero Applied, and an empty change log.
func (p *ReplicaPatch) Finish() error {
	if err := p.files.set(p.space.encodeKey(sectionDescriptor, nil), descriptor{group: p.id}.encode(nil)); err != nil {
		return err
	}
	return errors.Join(p.files.finishFile(), p.expiries.finish())
}

// Discard deletes the files that Clone has not taken.
func (p *ReplicaPatch) Discard() {
	p.files.discard()
	p.expiries.discard()
}

// Clone atomically and durably creates the groups of the finished patches, in a new database that shares the sstables
// of the checkpoint. They must all be of one generation, of which the engine has no group yet.
func (r *CheckpointReader) Clone(patches []*ReplicaPatch) error {
	e := r.engine
	d := e.newGenerationDatabase(patches[0].id.Generation(), databaseNumber(e.lastDatabase.Add(1)))
	err := r.useDatabase(func(*pebble.DB) error {
		if err := d.linkCheckpoint(e.checkpoints.getPath(r.Number, "")); err != nil {
			return errors.Join(err, d.deleteFiles())
		}
		err := d.applyPatches(patches)
		if err == nil {
			err = d.publishClone(patches)
		}
		if err != nil {
			d.release()
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("clone checkpoint %d: %w", r.Number, err)
	}
	return e.refreshSizes()
}

// linkCheckpoint creates and opens the database as a temporary one.
func (d *database) linkCheckpoint(source string) error {
	fileSystem := d.engine.options.FileSystem
	if err := durable.CreateDirectory(fileSystem, d.engine.getGenerationsPath()); err != nil {
		return err
	}
	if err := d.setTemporary(true); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(d.getLabelsPath(), 0o700); err != nil {
		return err
	}
	if err := pebbleutil.LinkDatabase(fileSystem, source, d.directory); err != nil {
		return err
	}
	return d.open()
}

// applyPatches also removes every keyspace that has no patch.
func (d *database) applyPatches(patches []*ReplicaPatch) error {
	patches = slices.SortedFunc(slices.Values(patches), func(first, second *ReplicaPatch) int { return cmp.Compare(first.space, second.space) })
	var paths []string
	unused := []keyspaceRange{{d.number.getKeyspace(0), d.number.getKeyspace(math.MaxUint32)}}
	for _, patch := range patches {
		space, last := d.number.getKeyspace(patch.space.getPrefix()), len(unused)-1
		unused = append(unused[:last], keyspaceRange{unused[last].first, space - 1}, keyspaceRange{space + 1, unused[last].last})
		for _, files := range append([]*stagedFiles{&patch.files}, patch.expiries.runs...) {
			paths = append(paths, files.listPaths()...)
		}
		d.createKeyspaceLabel(space, patch.id)
	}
	levels, err := d.SSTables()
	files := slices.Concat(levels...)
	for _, spaces := range unused {
		overlaps := func(file pebble.SSTableInfo) bool {
			stored := d.number.getKeyspaces(&file)
			return max(stored.first, spaces.first) <= min(stored.last, spaces.last)
		}
		if err == nil && slices.ContainsFunc(files, overlaps) {
			err = d.exciseKeyspaces(spaces)
		}
	}
	if err != nil {
		return err
	}
	d.syncKeyspaceLabels()
	return d.Ingest(context.Background(), paths)
}

// publishClone makes the database permanent, and adds it and the groups of patches to the engine.
func (d *database) publishClone(patches []*ReplicaPatch) error {
	e := d.engine
	e.lockIngestion()
	defer e.ingestMutex.Unlock()
	if count := len(e.listShardGroups(d.generation)); count > 0 {
		return fmt.Errorf("generation %d has %d groups, expected 0", d.generation, count)
	}
	if err := errors.Join(d.setTemporary(false), durable.CheckJournal(e.directoryFile)); err != nil {
		e.fail(err) // The next Open may load the groups, so no other database may get them.
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.addDatabase(d)
	e.refreshSnapshot()
	for _, patch := range patches {
		prefix := patch.space.getPrefix()
		e.lastKeyspace.Add(prefix - min(prefix, e.lastKeyspace.Load()))
		group := e.openGroupLocked(patch.id)
		group.mutex.Lock()
		group.resetLocked(d.number.getKeyspace(prefix), descriptor{group: patch.id}, nil)
		group.mutex.Unlock()
	}
	return nil
}

// IsCloned reports whether the groups of generation began with a CheckpointReader.Clone.
func (e *Engine) IsCloned(generation base.Generation) bool {
	return e.selectDatabase(generation) != e.root
}
