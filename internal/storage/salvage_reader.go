package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// A directory of LinkTables has hard links to sstables, and their tableList in the file tableListName.
const tableListName, tableListVersion = "tables", 1

type tableList struct {
	FormatVersion  int                `json:"format_version"`
	KeyspacePrefix uint32             `json:"keyspace"`
	Tables         []pebbleutil.Table `json:"tables"`
}

// SalvageReader reads what the intact blocks and the memtables of one replica have. It is not safe for concurrent use.
type SalvageReader struct {
	// Damage wraps base.ErrCorrupt once a read has skipped a block. EIO takes precedence, because it may be transient.
	Damage error

	tables         pebbleutil.TableSet
	space          keyspace
	active, frozen memtableView
}

// IsDescriptorLost reports whether damage hides the applied index of the stored state. GetApplied then returns zero.
func (g *Group) IsDescriptorLost() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isDescriptorLost
}

// Salvage calls read with the state of the latest Commit. The caller prevents commits meanwhile.
func (g *Group) Salvage(read func(*SalvageReader) error) error {
	g.mutex.Lock()
	state, isDescriptorLost := view{space: g.space}, g.isDescriptorLost
	g.mutex.Unlock()
	if !isDescriptorLost { // Otherwise the group has no memtable.
		if err := state.open(g); err != nil {
			return err
		}
		defer state.close()
	}
	return g.engine.useDatabase(state.space, func(d *database) error {
		return g.engine.salvageKeyspace(d.DB, d.directory, state.space, func(reader *SalvageReader) error {
			reader.active, reader.frozen = state.active, state.frozen
			return read(reader)
		})
	})
}

// Salvage calls read with the state of the replica.
func (c CheckpointReplica) Salvage(read func(*SalvageReader) error) error {
	return c.reader.useDatabase(func(database *pebble.DB) error {
		return c.reader.engine.salvageKeyspace(database, pebbleutil.GetDirectory(database), c.space, read)
	})
}

func (e *Engine) salvageKeyspace(database *pebble.DB, directory string, space keyspace, read func(*SalvageReader) error) error {
	lower, upper := space.encodeBounds(sectionRecords, nil, nil)
	tables, release, err := pebbleutil.PinTables(database, lower, upper)
	if err != nil {
		return err
	}
	defer release()
	return read(&SalvageReader{
		tables: pebbleutil.TableSet{FileSystem: e.options.FileSystem, Options: e.pebbleOptions.MakeReaderOptions(), Directory: directory, Tables: tables},
		space:  space,
	})
}

// OpenLinkedTables returns a reader of a directory of LinkTables. The error wraps fs.ErrNotExist for any other directory.
func OpenLinkedTables(fileSystem vfs.FS, directory string) (*SalvageReader, error) {
	data, err := datadir.ReadChecksummedFile(fileSystem, fileSystem.PathJoin(directory, tableListName))
	if err != nil {
		return nil, err
	}
	var list tableList
	if err := json.Unmarshal(data, &list); err != nil {
		return nil, err
	}
	if list.FormatVersion != tableListVersion {
		return nil, fmt.Errorf("the tables in %s have format version %d, expected %d: %w", directory, list.FormatVersion, tableListVersion, base.ErrUnknownVersion)
	}
	options := pebble.Options{Filters: map[string]pebble.FilterPolicy{pebbleutil.UndividedFilterPolicy.Name(): pebbleutil.UndividedFilterPolicy}}
	options.Levels[0].FilterPolicy = &pebbleutil.FilterPolicy{ParseID: parseStoredTransactionID}
	options.EnsureDefaults()
	return &SalvageReader{
		tables: pebbleutil.TableSet{FileSystem: pebbleutil.CheckedReadFileSystem{FS: fileSystem}, Options: options.MakeReaderOptions(), Directory: directory, Tables: list.Tables},
		space:  keyspace(list.KeyspacePrefix),
	}, nil
}

// LinkTables atomically and durably creates directory with the sstables of the replica, for OpenLinkedTables. It leaves an
// existing directory unchanged.
func (r *SalvageReader) LinkTables(directory string) error {
	fileSystem := r.tables.FileSystem
	_, err := fileSystem.Stat(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if err = r.linkFiles(directory + temporarySuffix); err == nil {
			err = fileSystem.Rename(directory+temporarySuffix, directory)
		}
	}
	if err != nil {
		return fmt.Errorf("link the tables of a replica to %s: %w", directory, err)
	}
	return durable.SyncAndClose(fileSystem.OpenDir(fileSystem.PathDir(directory)))
}

func (r *SalvageReader) linkFiles(directory string) error {
	fileSystem := r.tables.FileSystem
	if err := errors.Join(fileSystem.RemoveAll(directory), fileSystem.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	for _, table := range r.tables.Tables {
		// Virtual tables share a file.
		if err := vfs.LinkOrCopy(fileSystem, fileSystem.PathJoin(r.tables.Directory, table.Name), fileSystem.PathJoin(directory, table.Name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	data, _ := json.Marshal(tableList{tableListVersion, r.space.getPrefix(), r.tables.Tables}) // Each of its types has an encoding.
	return datadir.WriteChecksummedFile(fileSystem, fileSystem.PathJoin(directory, tableListName), data)
}

// Scan is that of Reader, with the writes of overlay, which may be nil. It skips damaged blocks, and then returns an error that
// wraps base.ErrCorrupt. isUncertain means that such a block may have a newer version of key, or its deletion.
func (r *SalvageReader) Scan(overlay *Batch, lower, upper []byte, visit func(key, value []byte, isUncertain bool) bool) error {
	views := []memtableView{{}, r.active, r.frozen}
	if overlay != nil {
		views[0] = overlay.writes.peek()
	}
	versions := newMemtableIterator(views, lower, upper, false)
	stored := r.tables.NewSalvageIterator(r.space.encodeBounds(sectionRecords, lower, upper))
	defer stored.Close()
	version := versions.next()
	hasKey, err := stored.Advance()
	for isContinued := true; isContinued && err == nil && (hasKey || version != nil); {
		order := -1
		if version == nil {
			order = 1
		} else if hasKey {
			order = bytes.Compare(version.getKey(), stored.Key[prefixBytes:])
		}
		if order > 0 {
			isContinued = visit(stored.Key[prefixBytes:], stored.Value, stored.IsUncertain)
		} else {
			isContinued = version.isTombstone() || visit(version.getKey(), version.getValue(), false)
			version = versions.next()
		}
		if order >= 0 && isContinued {
			hasKey, err = stored.Advance()
		}
	}
	if err != nil || stored.Damage == nil {
		return err
	}
	err = fmt.Errorf("%w: %w", base.ErrCorrupt, stored.Damage)
	if !errors.Is(r.Damage, syscall.EIO) {
		r.Damage = err
	}
	return err
}

// HasGap reports whether an unreadable block may have a record in [lower, upper).
func (r *SalvageReader) HasGap(lower, upper []byte) (bool, error) {
	stored := r.tables.NewSalvageIterator(r.space.encodeBounds(sectionRecords, lower, upper))
	defer stored.Close()
	for {
		if hasKey, err := stored.Advance(); !hasKey {
			return stored.HasGap, err
		}
	}
}
