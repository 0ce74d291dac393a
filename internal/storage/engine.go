package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

// Engine stores the groups of one node. Its methods are safe for concurrent use.
type Engine struct {
	options       Options
	directory     string
	pebbleOptions *pebble.Options
	database      *pebble.DB
	space         spaceMonitor

	lastKeyspace    atomic.Uint32
	lastIncarnation atomic.Uint64
	lastStagedFile  atomic.Uint64

	mutex  sync.RWMutex
	groups map[base.GroupID]*Group

	flushRequests chan struct{}
	lifetime      context.Context
	stop          context.CancelFunc
	background    sync.WaitGroup

	failureOnce sync.Once
	failure     error
	failed      chan struct{}
}

// Open opens or creates the engine in directory.
func Open(directory string, options Options) (*Engine, error) {
	if options.MemoryBytes <= 0 {
		options.MemoryBytes = DefaultMemoryBytes
	}
	if options.FileSystem == nil {
		options.FileSystem = vfs.Default
	}
	e := &Engine{
		options: options, directory: directory, groups: map[base.GroupID]*Group{},
		space:         spaceMonitor{fileSystem: options.FileSystem, directory: directory},
		flushRequests: make(chan struct{}, 1), failed: make(chan struct{}),
	}
	e.lifetime, e.stop = context.WithCancel(context.Background())
	if err := e.openDatabase(); err != nil {
		e.stop()
		return nil, fmt.Errorf("open storage %s: %w", directory, e.classifyError(err))
	}
	e.space.refresh()
	e.background.Go(e.runFlusher)
	return e, nil
}

func (e *Engine) openDatabase() (err error) {
	fileSystem := e.options.FileSystem
	if err := fileSystem.MkdirAll(e.directory, 0o700); err != nil {
		return err
	}
	e.pebbleOptions = e.newPebbleOptions()
	if e.database, err = pebble.Open(e.directory, e.pebbleOptions); err != nil {
		return err
	}
	if err = errors.Join(fileSystem.RemoveAll(e.getStagingPath()), fileSystem.MkdirAll(e.getStagingPath(), 0o700)); err == nil {
		err = e.loadGroups()
	}
	if err != nil {
		return errors.Join(err, e.database.Close())
	}
	return nil
}

// loadGroups reads every descriptor and deletes the keyspaces that are superseded.
func (e *Engine) loadGroups() error {
	descriptors, err := e.readDescriptors()
	if err != nil {
		return err
	}
	newest := map[base.GroupID]uint64{}
	for space, descriptor := range descriptors {
		e.lastKeyspace.Store(max(e.lastKeyspace.Load(), uint32(space)))
		e.lastIncarnation.Store(max(e.lastIncarnation.Load(), descriptor.incarnation))
		newest[descriptor.group] = max(newest[descriptor.group], descriptor.incarnation)
	}
	var obsolete []keyspace
	for space, descriptor := range descriptors {
		if descriptor.isDropped || descriptor.incarnation != newest[descriptor.group] {
			obsolete = append(obsolete, space)
			continue
		}
		group := &Group{engine: e, id: descriptor.group}
		group.reset(space, descriptor)
		e.groups[group.id] = group
	}
	return e.deleteKeyspaces(obsolete...)
}

func (e *Engine) readDescriptors() (descriptors map[keyspace]descriptor, err error) {
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	descriptors = map[keyspace]descriptor{}
	for isValid := iterator.First(); isValid; {
		key := iterator.Key()
		if len(key) != prefixBytes || key[prefixBytes-1] != sectionDescriptor {
			return nil, fmt.Errorf("key of %d bytes precedes its group descriptor: %w", len(key), base.ErrCorrupt)
		}
		space := keyspace(binary.BigEndian.Uint32(key))
		if descriptors[space], err = decodeDescriptor(iterator.Value()); err != nil {
			return nil, err
		}
		isValid = iterator.SeekGE(space.encodeKey(sectionEnd, nil))
	}
	return descriptors, nil
}

// deleteKeyspaces deletes spaces atomically. The deletion is durable after the next flush.
func (e *Engine) deleteKeyspaces(spaces ...keyspace) error {
	batch := e.database.NewBatch()
	for _, space := range spaces {
		if err := batch.DeleteRange(space.encodeKey(sectionDescriptor, nil), space.encodeKey(sectionEnd, nil), nil); err != nil {
			return err
		}
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// OpenGroup returns the group id, which is empty if it is new. Every call returns the same handle
// until DropGroup.
func (e *Engine) OpenGroup(id base.GroupID) (*Group, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	group := e.groups[id]
	if group == nil {
		group = &Group{engine: e, id: id}
		group.reset(keyspace(e.lastKeyspace.Add(1)), descriptor{group: id, incarnation: e.lastIncarnation.Add(1)})
		e.groups[id] = group
	}
	return group, nil
}

// ListGroups returns, in ascending order, the groups that are stored or open.
func (e *Engine) ListGroups() ([]base.GroupID, error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.Sorted(maps.Keys(e.groups)), nil
}

// DropGroup durably deletes the group id, if it exists. Later use of its handle returns ErrNoGroup.
// Open views and pins still read its data. It must not run concurrently with OpenGroup or Install
// of the same group.
func (e *Engine) DropGroup(id base.GroupID) error {
	e.mutex.RLock()
	group := e.groups[id]
	e.mutex.RUnlock()
	if group == nil {
		return nil
	}
	marker := keyspace(e.lastKeyspace.Add(1))
	oldSpace, err := e.switchKeyspace(group, marker, descriptor{group: id, isDropped: true}, nil)
	if err != nil {
		return fmt.Errorf("drop %v: %w", id, err)
	}
	e.mutex.Lock()
	delete(e.groups, id)
	e.mutex.Unlock()
	return e.deleteKeyspaces(oldSpace, marker)
}

// RequestFlush starts making all committed state durable, and returns at once.
// Group.GetDurableIndex shows the progress.
func (e *Engine) RequestFlush() {
	select {
	case e.flushRequests <- struct{}{}:
	default:
	}
}

func (e *Engine) runFlusher() {
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-e.flushRequests:
			if err := e.Flush(); err != nil {
				e.fail(err)
			}
		}
	}
}

// Flush makes all committed state durable before it returns.
func (e *Engine) Flush() error {
	e.mutex.RLock()
	indexes := make(map[*Group]uint64, len(e.groups))
	for _, group := range e.groups {
		indexes[group] = group.GetApplied().Index
	}
	e.mutex.RUnlock()
	if err := e.database.Flush(); err != nil {
		return fmt.Errorf("flush storage: %w", e.classifyError(err))
	}
	for group, index := range indexes {
		group.mutex.Lock()
		group.durableIndex.Store(min(group.descriptor.applied.Index, max(index, group.durableIndex.Load())))
		group.mutex.Unlock()
	}
	return nil
}

// IsNearlyFull reports whether the disk has so little free space that new writes should be refused.
// It does no I/O in the caller's goroutine, and its answer may be a second old.
func (e *Engine) IsNearlyFull() bool { return e.space.isNearlyFull() }

// Failed is closed when the engine has found corruption or cannot continue. Err returns the cause.
func (e *Engine) Failed() <-chan struct{} { return e.failed }

// Err returns nil until Failed is closed.
func (e *Engine) Err() error {
	select {
	case <-e.failed:
		return e.failure
	default:
		return nil
	}
}

func (e *Engine) fail(err error) {
	e.failureOnce.Do(func() {
		e.failure = err
		close(e.failed)
	})
}

// Close flushes and closes the engine. All views, pins and loaders must have ended.
func (e *Engine) Close() error {
	if e.lifetime.Err() != nil {
		return nil
	}
	e.stop()
	e.background.Wait()
	return errors.Join(e.Flush(), e.database.Close())
}
