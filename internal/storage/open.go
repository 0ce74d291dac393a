package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// A label is an empty file whose name has a keyspace and its group. It names the group of a descriptor that
// cannot be read. Only installations sync labels. Without one, damage to a group's own file makes Open fail.
const (
	labelDirectory = "keyspaces"
	labelFormat    = "%d-%d"
)

func isSSTable(path string) bool { return strings.HasSuffix(path, ".sst") }

// openDirectory locks the directory, and opens the databases in it.
func (e *Engine) openDirectory() (err error) {
	fileSystem := e.options.FileSystem
	if err := fileSystem.MkdirAll(fileSystem.PathJoin(e.directory, labelDirectory), 0o700); err != nil {
		return err
	}
	if e.directoryLock, err = pebble.LockDirectory(e.directory, fileSystem); err != nil {
		return err
	}
	if e.directoryFile, err = fileSystem.OpenDir(e.directory); err != nil {
		return errors.Join(err, e.directoryLock.Close())
	}
	if err := e.openDatabases(); err != nil {
		return errors.Join(err, e.directoryFile.Close(), e.directoryLock.Close())
	}
	return nil
}

func (e *Engine) openDatabases() error {
	fileSystem := e.options.FileSystem
	// This comes first, because unfinished files may have filled the disk.
	if err := errors.Join(fileSystem.RemoveAll(e.getStagingPath()), fileSystem.MkdirAll(e.getStagingPath(), 0o700)); err != nil {
		return err
	}
	e.checkpoints.load()
	e.checkpoints.deleteWhileSpaceIsShort(0)
	lastFileNumber, err := e.changeFiles.open(fileSystem, fileSystem.PathJoin(e.directory, "changes"))
	if err != nil {
		return err
	}
	e.lastStagedFile.Store(lastFileNumber)
	e.pebbleOptions = e.newPebbleOptions()
	e.root, e.files = &database{engine: e, directory: e.directory}, pebbleutil.NewFileCache(fileSystem, e.pebbleOptions)
	if err := e.loadDatabases(); err != nil {
		return errors.Join(markCorruption(err), e.closeDatabases())
	}
	return nil
}

func (e *Engine) loadDatabases() error {
	if err := e.root.open(); err != nil {
		return err
	}
	e.addDatabase(e.root)
	if err := e.openGenerationDatabases(); err != nil {
		return err
	}
	if err := e.refreshSizes(); err != nil {
		return err
	}
	for _, d := range e.listDatabases() {
		if err := d.loadGroups(); err != nil {
			return err
		}
	}
	e.removeEmptyDatabases()
	return nil
}

func (e *Engine) closeDatabases() (err error) {
	e.databaseDeletions.Wait()
	e.files.Close()
	for _, d := range e.listDatabases() {
		err = errors.Join(err, d.Close())
	}
	e.pebbleOptions.FileCache.Unref()
	e.pebbleOptions.Cache.Unref()
	return err
}

// listDirectory returns the sorted names in path, which need not exist.
func (e *Engine) listDirectory(path string) ([]string, error) {
	names, err := durable.ListSorted(e.options.FileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (e *Engine) syncDirectory(path string) error {
	return durable.SyncAndClose(e.options.FileSystem.OpenDir(path))
}

// classifyOpenError also recognizes missing and truncated files, which pebble.Open does not mark.
func classifyOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || errors.Is(err, pebble.ErrDBDoesNotExist) ||
		strings.Contains(err.Error(), "object size mismatch") {
		return fmt.Errorf("%w: %w", base.ErrCorrupt, err)
	}
	return markCorruption(err)
}

// loadGroups reads the descriptor of every keyspace that an sstable may have.
func (d *database) loadGroups() error {
	e, previousCount := d.engine, d.engine.groupCount.Load()
	labels, err := d.readKeyspaceLabels()
	if err != nil {
		return err
	}
	if err := e.refreshSizes(); err != nil {
		return err
	}
	unreadable := map[keyspace]error{}
	for _, space := range slices.Sorted(maps.Keys(e.sizes.Load().byKeyspace)) {
		if space.getDatabase() != d.number {
			continue
		}
		e.lastKeyspace.Store(max(e.lastKeyspace.Load(), space.getPrefix()))
		if err := d.loadGroup(space); isCorruption(err) {
			unreadable[space] = markCorruption(err)
		} else if err != nil {
			return err
		}
	}
	isDiskUnreadable := len(unreadable) > 1 && e.groupCount.Load() == previousCount
	for space, cause := range unreadable {
		if isDiskUnreadable && errors.Is(cause, syscall.EIO) {
			return cause
		}
		if err := d.loadDamagedGroup(space, labels, cause); err != nil {
			return err
		}
	}
	for _, listed := range e.listByKeyspace() {
		if listed.space.getDatabase() != d.number {
			continue
		}
		if id, isLabelled := labels[listed.space]; isLabelled && id == listed.group.id {
			delete(labels, listed.space)
		} else {
			d.createKeyspaceLabel(listed.space, listed.group.id)
		}
	}
	for space, id := range labels {
		d.removeKeyspaceLabel(space, id)
	}
	d.loadDeletionMarkers()
	return nil
}

// readDescriptor returns pebble.ErrNotFound if space was deleted.
func readDescriptor(reader pebble.Reader, space keyspace) (descriptor, []changeRun, error) {
	encoded, closer, err := reader.Get(space.encodeKey(sectionDescriptor, nil))
	if err != nil {
		return descriptor{}, nil, err
	}
	defer closer.Close()
	return decodeDescriptor(bytes.Clone(encoded))
}

// loadGroup does nothing if space was deleted.
func (d *database) loadGroup(space keyspace) error {
	e := d.engine
	stored, runs, err := readDescriptor(d, space)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	for _, run := range runs {
		e.lastStagedFile.Store(max(e.lastStagedFile.Load(), slices.Max(run.fileNumbers)))
	}
	runs = e.changeFiles.selectPresentRuns(&stored, runs)
	group := e.newGroup(stored.group)
	group.resetLocked(space, stored, runs)
	e.addGroup(group)
	return nil
}

// loadDamagedGroup adds the group whose descriptor in space is unreadable, or returns cause if no label names it.
func (d *database) loadDamagedGroup(space keyspace, labels map[keyspace]base.GroupID, cause error) error {
	e := d.engine
	id, isLabelled := labels[space]
	if spaces := e.findDamagedRange(space); !isLabelled && spaces.first < spaces.last {
		// The bounds of a shared file also span deleted and unused keyspaces. If a crash has lost the label of a
		// flushed group instead, its Raft log restores the group or shows that it is missing.
		return nil
	} else if !isLabelled && !d.hasDeletionMarker(space) {
		return cause
	}
	// A group has one keyspace, so if another descriptor names it, this one was deleted.
	if isLabelled && e.findGroup(id) == nil {
		group := e.newGroup(id)
		group.resetLocked(space, descriptor{group: id}, nil)
		group.isFlushBlocked, group.isDescriptorLost = true, true
		e.addGroup(group)
	}
	e.reportDamage(keyspaceRange{space, space}, fmt.Errorf("%w: %w", ErrUnreadable, cause))
	return nil
}

func (e *Engine) addGroup(group *Group) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.groups[group.id] = group
	e.groupCount.Add(1)
}

func (d *database) getLabelsPath() string {
	return d.engine.options.FileSystem.PathJoin(d.directory, labelDirectory)
}

func (d *database) readKeyspaceLabels() (map[keyspace]base.GroupID, error) {
	names, err := d.engine.listDirectory(d.getLabelsPath())
	labels := map[keyspace]base.GroupID{}
	for _, name := range names {
		var prefix uint32
		var id base.GroupID
		if _, err := fmt.Sscanf(name, labelFormat, &prefix, &id); err != nil {
			continue
		}
		// Release 0.3.0 also wrote the labels of other databases, whose prefixes a clone shares.
		if d == d.engine.root || id != base.SystemGroup && id.Generation() == d.generation {
			labels[d.number.getKeyspace(prefix)] = id
		}
	}
	return labels, err
}

func (d *database) getLabelPath(space keyspace, id base.GroupID) string {
	return d.engine.options.FileSystem.PathJoin(d.getLabelsPath(), fmt.Sprintf(labelFormat, space.getPrefix(), uint64(id)))
}

// createKeyspaceLabel ignores the keyspace 0. After a failure, the next Open tries again.
func (d *database) createKeyspaceLabel(space keyspace, id base.GroupID) {
	if space != 0 {
		d.engine.createEmptyFile(d.getLabelPath(space, id))
	}
}

// createEmptyFile ignores errors.
func (e *Engine) createEmptyFile(path string) {
	if file, err := e.options.FileSystem.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Close()
	}
}

// syncKeyspaceLabels ignores errors, as createKeyspaceLabel does.
func (d *database) syncKeyspaceLabels() { _ = d.engine.syncDirectory(d.getLabelsPath()) }

// removeKeyspaceLabel ignores errors, after which the next Open tries again.
func (d *database) removeKeyspaceLabel(space keyspace, id base.GroupID) {
	_ = d.engine.options.FileSystem.Remove(d.getLabelPath(space, id))
}
