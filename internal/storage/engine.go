package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
)

const closeTimeout = 3 * time.Second

// Engine stores the groups of one node. Its methods are safe for concurrent use.
type Engine struct {
	options       Options
	directory     string
	pebbleOptions *pebble.Options
	database      *pebble.DB
	space         spaceMonitor
	flusher       flusher
	rows          rowCache

	reads           readStatistics
	prefetchHelpers *semaphore.Weighted
	// readerOptions opens the files of fileSets, which share Pebble's block cache.
	readerOptions              sstable.ReaderOptions
	fileSetWakeups             chan struct{}
	openFileCount, filterBytes atomic.Int64

	// ingestMutex serializes the changes of Pebble's contents, which are all ingestions.
	ingestMutex       sync.Mutex
	ingestWaiterCount atomic.Int32
	failedFlushCount  int
	// snapshot is nil while the database is not open.
	snapshot atomic.Pointer[sharedSnapshot]
	// snapshotCount includes the earlier snapshots that views still use, and the fileSets.
	snapshotCount atomic.Int64

	hasBackgroundError atomic.Bool
	sublevels          sublevelCache

	lastKeyspace   atomic.Uint32
	lastStagedFile atomic.Uint64

	mutex  sync.RWMutex
	groups map[base.GroupID]*Group

	// lifetime ends when the engine fails or starts to close.
	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
	closeOnce  sync.Once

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
		space:  spaceMonitor{fileSystem: options.FileSystem, directory: directory},
		failed: make(chan struct{}), fileSetWakeups: make(chan struct{}, 1),
		prefetchHelpers: semaphore.NewWeighted(maxPrefetchHelperCount),
	}
	e.lifetime, e.stop = context.WithCancel(context.Background())
	e.flusher.initialize(e, options.MemoryBytes/2)
	e.rows.budgetBytes, e.reads.origin = options.MemoryBytes/8, time.Now()
	if err := e.openDatabase(); err != nil {
		e.stop()
		return nil, fmt.Errorf("open storage %s: %w", directory, e.classifyError(err))
	}
	e.space.refresh()
	e.publishSnapshot(e.newSnapshot())
	e.background.Go(e.flusher.run)
	e.background.Go(e.refreshFileSets)
	return e, nil
}

func (e *Engine) openDatabase() (err error) {
	fileSystem := e.options.FileSystem
	if err := fileSystem.MkdirAll(e.directory, 0o700); err != nil {
		return err
	}
	names, err := fileSystem.List(e.directory)
	if err != nil {
		return err
	}
	e.pebbleOptions = e.newPebbleOptions()
	defer e.pebbleOptions.Cache.Unref()
	// Without its manifest marker, Pebble would create an empty database and delete the tables.
	e.pebbleOptions.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	if e.database, err = pebble.Open(e.directory, e.pebbleOptions); err != nil {
		return e.classifyOpenError(err)
	}
	if err = errors.Join(fileSystem.RemoveAll(e.getStagingPath()), fileSystem.MkdirAll(e.getStagingPath(), 0o700)); err == nil {
		err = e.loadGroups()
	}
	if err != nil {
		return errors.Join(err, e.database.Close())
	}
	e.readerOptions = e.pebbleOptions.MakeReaderOptions()
	e.readerOptions.CacheOpts.CacheHandle = e.pebbleOptions.Cache.NewHandle()
	return nil
}

// loadGroups reads the descriptor of every keyspace.
func (e *Engine) loadGroups() (err error) {
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if len(iterator.Key()) < prefixBytes {
			return fmt.Errorf("key of %d bytes has no keyspace: %w", len(iterator.Key()), base.ErrCorrupt)
		}
		space := keyspace(binary.BigEndian.Uint32(iterator.Key()))
		if key := space.encodeKey(sectionDescriptor, nil); !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
			return cmp.Or(iterator.Error(), fmt.Errorf("keyspace %d has no descriptor: %w", space, base.ErrCorrupt))
		}
		stored, err := decodeDescriptor(iterator.Value())
		if err != nil {
			return err
		}
		group := &Group{engine: e, id: stored.group}
		group.resetLocked(space, stored)
		e.groups[group.id] = group
		e.lastKeyspace.Store(uint32(space))
	}
	return nil
}

// OpenGroup returns the group id, which is empty if it is new. Every call returns the same handle
// until DropGroup.
func (e *Engine) OpenGroup(id base.GroupID) (*Group, error) {
	if e.snapshot.Load() == nil {
		return nil, ErrClosed
	}
	if group := e.findGroup(id); group != nil {
		return group, nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.openGroupLocked(id), nil
}

func (e *Engine) openGroupLocked(id base.GroupID) *Group {
	group := e.groups[id]
	if group == nil {
		group = &Group{engine: e, id: id, space: keyspace(e.lastKeyspace.Add(1)), descriptor: descriptor{group: id}}
		e.groups[id] = group
	}
	return group
}

func (e *Engine) findGroup(id base.GroupID) *Group {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.groups[id]
}

// ListGroups returns, in ascending order, the groups that are stored or open.
func (e *Engine) ListGroups() ([]base.GroupID, error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.Sorted(maps.Keys(e.groups)), nil
}

// DropGroup durably deletes the group id, if it exists. Later use of its handle returns ErrNoGroup.
// Open views and pins still read its data.
func (e *Engine) DropGroup(id base.GroupID) error {
	if err := e.replaceGroup(id, nil); err != nil {
		return fmt.Errorf("drop %v: %w", id, err)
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
		e.stop()
	})
}

// Close flushes and closes the engine. It waits up to closeTimeout for views and pins to end. Later
// calls do nothing.
func (e *Engine) Close() (err error) {
	e.closeOnce.Do(func() {
		e.stop()
		e.background.Wait()
		if e.Err() == nil {
			err = e.Flush()
		}
		e.lockIngestion()
		defer e.ingestMutex.Unlock()
		e.publishSnapshot(nil).release()
		for deadline := time.Now().Add(closeTimeout); e.snapshotCount.Load() > 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				// Pebble would panic in a later read.
				err = errors.Join(err, fmt.Errorf("close storage: a view or pin is still open after %v", closeTimeout))
				return
			}
		}
		e.readerOptions.CacheOpts.CacheHandle.Close()
		err = errors.Join(err, e.database.Close())
	})
	return err
}
