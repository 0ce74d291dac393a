package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

var errKeyOrder = errors.New("keys are not in ascending order")

// Loader builds the complete state of one group beside the live data. It is not safe for concurrent
// use, except that each of its parts may have a goroutine. It is not paced: its caller paces the
// input. A restart discards an uninstalled loader.
type Loader struct {
	engine     *Engine
	id         base.GroupID
	space      keyspace
	parts      []*LoaderPart
	applied    Applied
	isFinished bool
	// err is the first failure, or ErrClosed after Install or Discard.
	err error
}

// LoaderPart receives the records of one key range of a Loader.
type LoaderPart struct {
	loader            *Loader
	files             stagedFiles
	firstKey, lastKey []byte
	err               error
}

// NewLoader returns an empty loader for the group id, which need not exist.
func (e *Engine) NewLoader(id base.GroupID) (*Loader, error) {
	if e.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	loader := &Loader{engine: e, id: id, space: keyspace(e.lastKeyspace.Add(1))}
	loader.NewPart()
	return loader, nil
}

// NewPart returns a part whose keys must be greater than those of all earlier parts and of Loader.Add.
func (l *Loader) NewPart() *LoaderPart {
	part := &LoaderPart{loader: l, files: stagedFiles{engine: l.engine, isBulkLoad: true, fileBytes: maxFileBytes}}
	l.parts = append(l.parts, part)
	return part
}

// Add adds one record to the first part.
func (l *Loader) Add(key, value []byte) error { return l.parts[0].Add(key, value) }

// Add adds one record. Keys must be strictly ascending.
func (p *LoaderPart) Add(key, value []byte) error {
	switch l := p.loader; {
	case l.err != nil:
		return l.err
	case p.err != nil:
	case l.isFinished:
		return fmt.Errorf("load %v: Add was called after Finish", l.id)
	case p.lastKey != nil && bytes.Compare(key, p.lastKey[prefixBytes:]) <= 0:
		p.err = l.wrapError(errKeyOrder)
	default:
		if p.lastKey = l.space.appendKey(p.lastKey[:0], sectionRecords, key); p.firstKey == nil {
			p.firstKey = bytes.Clone(p.lastKey)
		}
		p.err = l.wrapError(p.files.set(p.lastKey, value))
	}
	return p.err
}

// Finish completes and syncs the part's files. Loader.Finish does the same for one part after another.
func (p *LoaderPart) Finish() error {
	if p.err == nil {
		p.err = p.loader.wrapError(p.files.finishFile())
	}
	return p.err
}

func (l *Loader) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("load %v: %w", l.id, err)
}

// Finish completes and syncs the files. It may be called again before Install to replace applied.
func (l *Loader) Finish(applied Applied) error {
	var lastKey []byte
	for index := 0; index < len(l.parts) && l.err == nil; index++ {
		part := l.parts[index]
		if l.err = part.Finish(); l.err == nil && part.firstKey != nil {
			if bytes.Compare(part.firstKey, lastKey) <= 0 {
				l.err = l.wrapError(errKeyOrder)
			}
			lastKey = part.lastKey
		}
	}
	applied.Configuration = bytes.Clone(applied.Configuration)
	l.applied, l.isFinished = applied, true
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
	if l.err = l.wrapError(l.engine.replaceGroup(l.id, l)); l.err != nil {
		return l.err
	}
	l.err = ErrClosed
	return nil
}

// Discard deletes the loader's files. It does nothing after a successful Install.
func (l *Loader) Discard() {
	for _, part := range l.parts {
		part.files.discard()
	}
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
	outputs := []*stagedFiles{&files}
	if loader != nil && err == nil {
		next.applied, next.changeLogStart = loader.applied, loader.applied.Index
		space = loader.space
		for _, part := range loader.parts {
			outputs = append(outputs, &part.files)
		}
		err = files.set(space.encodeKey(sectionDescriptor, nil), next.encode())
	}
	if err == nil {
		err = e.ingest(outputs...)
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
