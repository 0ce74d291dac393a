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
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// A label is an empty file whose name has a keyspace and its group. It names the group of a descriptor that
// cannot be read. Only installations sync labels. Without one, damage to a group's own file makes Open fail.
const (
	labelDirectory = "keyspaces"
	labelFormat    = "%d-%d"
)

func isSSTable(path string) bool { return strings.HasSuffix(path, ".sst") }

// openDirectory locks the directory, and opens the database in it.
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
	if err := e.openDatabase(); err != nil {
		return errors.Join(err, e.directoryFile.Close(), e.directoryLock.Close())
	}
	return nil
}

func (e *Engine) openDatabase() error {
	fileSystem := e.options.FileSystem
	// This comes first, because unfinished files may have filled the disk.
	if err := errors.Join(fileSystem.RemoveAll(e.getStagingPath()), fileSystem.MkdirAll(e.getStagingPath(), 0o700)); err != nil {
		return err
	}
	lastFileNumber, err := e.changeFiles.open(fileSystem, fileSystem.PathJoin(e.directory, "changes"))
	if err != nil {
		return err
	}
	e.lastStagedFile.Store(lastFileNumber)
	names, err := fileSystem.List(e.directory)
	if err != nil {
		return err
	}
	if err := pebbleutil.CheckManifest(fileSystem, e.directory); err != nil {
		return classifyOpenError(err)
	}
	e.pebbleOptions = e.newPebbleOptions()
	defer e.pebbleOptions.Cache.Unref()
	// Without its manifest marker, Pebble would create an empty database and delete the sstables.
	e.pebbleOptions.ErrorIfNotExists = slices.ContainsFunc(names, isSSTable)
	e.database, err = pebble.Open(e.directory, e.pebbleOptions)
	if err != nil {
		return classifyOpenError(err)
	}
	if err := markCorruption(e.loadGroups()); err != nil {
		return errors.Join(err, e.database.Close())
	}
	e.files = pebbleutil.NewFileCache(fileSystem, e.directory, e.pebbleOptions)
	return nil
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
func (e *Engine) loadGroups() error {
	labels, err := e.readKeyspaceLabels()
	if err != nil {
		return err
	}
	if err := e.refreshSizes(); err != nil {
		return err
	}
	unreadable := map[keyspace]error{}
	for _, space := range slices.Sorted(maps.Keys(e.sizes.Load().byKeyspace)) {
		e.lastKeyspace.Store(uint32(space))
		if err := e.loadGroup(space); isCorruption(err) {
			unreadable[space] = markCorruption(err)
		} else if err != nil {
			return err
		}
	}
	isDiskUnreadable := len(unreadable) > 1 && e.groupCount.Load() == 0
	for space, cause := range unreadable {
		if isDiskUnreadable && errors.Is(cause, syscall.EIO) {
			return cause
		}
		if err := e.loadDamagedGroup(space, labels, cause); err != nil {
			return err
		}
	}
	for _, listed := range e.listByKeyspace() {
		if id, isLabelled := labels[listed.space]; isLabelled && id == listed.group.id {
			delete(labels, listed.space)
		} else {
			e.createKeyspaceLabel(listed.space, listed.group.id)
		}
	}
	for space, id := range labels {
		e.removeKeyspaceLabel(space, id)
	}
	e.removeObsoleteDeletionMarkers()
	return nil
}

// loadGroup does nothing if space was deleted.
func (e *Engine) loadGroup(space keyspace) error {
	encoded, closer, err := e.database.Get(space.encodeKey(sectionDescriptor, nil))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	stored, runs, err := decodeDescriptor(bytes.Clone(encoded))
	if err != nil {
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
func (e *Engine) loadDamagedGroup(space keyspace, labels map[keyspace]base.GroupID, cause error) error {
	id, isLabelled := labels[space]
	if spaces := e.findDamagedRange(space); !isLabelled && spaces.first < spaces.last {
		// The bounds of a shared file also span deleted and unused keyspaces. If a crash has lost the label of a
		// flushed group instead, its Raft log restores the group or shows that it is missing.
		return nil
	} else if !isLabelled && !e.hasDeletionMarker(space) {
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

func (e *Engine) readKeyspaceLabels() (map[keyspace]base.GroupID, error) {
	names, err := e.options.FileSystem.List(e.options.FileSystem.PathJoin(e.directory, labelDirectory))
	labels := map[keyspace]base.GroupID{}
	for _, name := range names {
		var space keyspace
		var id base.GroupID
		if _, err := fmt.Sscanf(name, labelFormat, &space, &id); err == nil {
			labels[space] = id
		}
	}
	return labels, err
}

func (e *Engine) getLabelPath(space keyspace, id base.GroupID) string {
	return e.options.FileSystem.PathJoin(e.directory, labelDirectory, fmt.Sprintf(labelFormat, space, uint64(id)))
}

// createKeyspaceLabel ignores the keyspace 0. After a failure, the next Open tries again.
func (e *Engine) createKeyspaceLabel(space keyspace, id base.GroupID) {
	if space == 0 {
		return
	}
	if file, err := e.options.FileSystem.Create(e.getLabelPath(space, id), vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Close()
	}
}

// syncKeyspaceLabels ignores errors, as createKeyspaceLabel does.
func (e *Engine) syncKeyspaceLabels() {
	if directory, err := e.options.FileSystem.OpenDir(e.options.FileSystem.PathJoin(e.directory, labelDirectory)); err == nil {
		_, _ = directory.Sync(), directory.Close()
	}
}

// removeKeyspaceLabel ignores the keyspace 0. After a failure, the next Open tries again.
func (e *Engine) removeKeyspaceLabel(space keyspace, id base.GroupID) {
	if space != 0 {
		_ = e.options.FileSystem.Remove(e.getLabelPath(space, id))
	}
}
