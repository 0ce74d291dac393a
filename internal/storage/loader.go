package storage

import (
	"bytes"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// Loader builds the complete state of one group beside the live data. It is not safe for concurrent
// use, and it is not paced: its caller paces the input. A restart discards an uninstalled loader.
type Loader struct {
	id         base.GroupID
	space      keyspace
	files      stagedFiles
	lastKey    []byte
	applied    Applied
	isFinished bool
	// err is the first failure, or ErrClosed after Install or Discard.
	err error
}

// NewLoader returns an empty loader for the group id, which need not exist.
func (e *Engine) NewLoader(id base.GroupID) (*Loader, error) {
	if e.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	return &Loader{
		id: id, space: keyspace(e.lastKeyspace.Add(1)),
		files: stagedFiles{engine: e, omitsFilter: true, fileBytes: maxFileBytes},
	}, nil
}

// Add adds one record. Keys must be strictly ascending.
func (l *Loader) Add(key, value []byte) error {
	switch {
	case l.err != nil:
	case l.isFinished:
		return fmt.Errorf("load %v: Add was called after Finish", l.id)
	case l.lastKey != nil && bytes.Compare(key, l.lastKey[prefixBytes:]) <= 0:
		l.err = fmt.Errorf("load %v: keys are not in ascending order", l.id)
	default:
		l.lastKey = l.space.appendKey(l.lastKey[:0], sectionRecords, key)
		l.recordError(l.files.set(l.lastKey, value))
	}
	return l.err
}

func (l *Loader) recordError(err error) {
	if err != nil {
		l.err = fmt.Errorf("load %v: %w", l.id, err)
	}
}

// Finish completes and syncs the files. It may be called again before Install to replace applied.
func (l *Loader) Finish(applied Applied) error {
	if l.err == nil {
		applied.Configuration = bytes.Clone(applied.Configuration)
		l.applied, l.isFinished = applied, true
		l.recordError(l.files.finishFile())
	}
	return l.err
}

// Install atomically and durably replaces the group's state, and creates the group if necessary. An
// existing handle stays valid and reads the new state. The group must have no batch in progress.
func (l *Loader) Install() error {
	if l.err != nil {
		return l.err
	}
	if !l.isFinished {
		return fmt.Errorf("load %v: Install was called before Finish", l.id)
	}
	if l.recordError(l.files.engine.replaceGroup(l.id, l)); l.err != nil {
		return l.err
	}
	l.files.paths, l.err = nil, ErrClosed
	return nil
}

// Discard deletes the loader's files. It does nothing after a successful Install.
func (l *Loader) Discard() {
	l.files.discard()
	l.err = ErrClosed
}

// replaceGroup atomically and durably deletes the keyspace of the group id, if there is one, and
// adds the files of loader, unless it is nil.
func (e *Engine) replaceGroup(id base.GroupID, loader *Loader) (err error) {
	e.lockIngestion()
	defer e.ingestMutex.Unlock()
	if e.snapshot.Load() == nil {
		return ErrClosed
	}
	group := e.findGroup(id)
	if group == nil && loader == nil {
		return nil
	}
	files := stagedFiles{engine: e, fileBytes: maxFileBytes}
	defer files.discard()
	// Only holders of ingestMutex change space and isStored.
	if group != nil && group.isStored {
		err = files.deleteKeyspace(group.space)
	}
	next := descriptor{group: id}
	var space keyspace
	var paths []string
	if loader != nil && err == nil {
		next.applied, next.changeLogStart = loader.applied, loader.applied.Index
		space, paths = loader.space, loader.files.paths
		err = files.set(space.encodeKey(sectionDescriptor, nil), next.encode())
	}
	if err == nil {
		err = files.ingest(paths...)
	}
	if err != nil {
		return err
	}

	snapshot := e.newSnapshot()
	e.mutex.Lock()
	group = e.openGroupLocked(id)
	if loader == nil {
		delete(e.groups, id)
	}
	// A view must get the old keyspace with the old snapshot, or the new with the new.
	group.mutex.Lock()
	snapshot = e.publishSnapshot(snapshot)
	group.resetLocked(space, next)
	group.isDropped = loader == nil
	group.mutex.Unlock()
	e.mutex.Unlock()
	snapshot.release()
	return nil
}
