package storage

import (
	"bytes"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	loaderFileBytes = 64 << 20
	bottomLevel     = 6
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
		files: stagedFiles{engine: e, level: bottomLevel, fileBytes: loaderFileBytes},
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
	engine := l.files.engine
	group, err := engine.OpenGroup(l.id)
	if err != nil {
		return err
	}
	oldSpace, err := engine.switchKeyspace(group, l.space, descriptor{group: l.id, applied: l.applied}, l.files.paths)
	if l.recordError(err); err != nil {
		return l.err
	}
	l.files.paths, l.err = nil, ErrClosed
	return engine.deleteKeyspaces(oldSpace)
}

// Discard deletes the loader's files. It does nothing after a successful Install.
func (l *Loader) Discard() {
	l.files.discard()
	l.err = ErrClosed
}

// switchKeyspace durably makes space, whose records are in the files at paths, the newest
// incarnation of group.
func (e *Engine) switchKeyspace(group *Group, space keyspace, next descriptor, paths []string) (oldSpace keyspace, err error) {
	next.incarnation = e.lastIncarnation.Add(1)
	files := stagedFiles{engine: e, fileBytes: loaderFileBytes}
	defer files.discard()
	if err := files.set(space.encodeKey(sectionDescriptor, nil), next.encode()); err != nil {
		return 0, err
	}
	if err := files.ingest(paths...); err != nil {
		return 0, err
	}
	return group.reset(space, next), nil
}
