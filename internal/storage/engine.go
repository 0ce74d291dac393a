package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

const closeTimeout = 3 * time.Second

// Engine stores the groups of one node. Its methods are safe for concurrent use.
type Engine struct {
	options       Options
	directory     string
	directoryFile vfs.File
	directoryLock *pebble.Lock
	// pebbleOptions has the options that all databases share.
	pebbleOptions *pebble.Options
	disk          diskMonitor
	flusher       flusher
	rows          rowCache

	root              *database
	databases         atomic.Pointer[[]*database]
	lastDatabase      atomic.Uint32
	databaseDeletions sync.WaitGroup
	checkpoints       checkpointStore

	reads           readStatistics
	prefetchHelpers *semaphore.Weighted
	files           *pebbleutil.FileCache
	fileSetWakeups  chan struct{}
	sortWakeups     chan struct{}

	largeValues largeValueTracker
	scanMemory  scanMemory

	changeFiles     changeFiles
	changeRetention atomic.Int64
	damage          damageState
	sizes           atomic.Pointer[storedSizes]
	areSizesCurrent atomic.Bool
	sizesMutex      sync.Mutex

	// ingestMutex serializes the changes of Pebble's contents, which are all ingestions.
	ingestMutex       sync.Mutex
	ingestWaiterCount atomic.Int32
	replacements      replacementQueue
	// deletedSpaces has the keyspaces that await their excision. ingestMutex guards it.
	deletedSpaces    []keyspace
	hasDeletedSpaces atomic.Bool
	// snapshot is nil while the databases are not open.
	snapshot atomic.Pointer[sharedSnapshot]
	// snapshotCount includes the earlier snapshots that views still use.
	snapshotCount atomic.Int64
	dropped       droppedKeyspaces

	// reserveFileBytes belongs to growReserveFile.
	reserveFileBytes int64

	hasNewScans        atomic.Bool
	hasBackgroundError atomic.Bool
	failedCompaction   atomic.Pointer[pebble.CompactionInfo]
	depth              depthCache

	lastKeyspace   atomic.Uint32
	lastStagedFile atomic.Uint64

	mutex      sync.RWMutex
	groups     map[base.GroupID]*Group
	groupCount atomic.Int64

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
	options.FileSystem = pebbleutil.CheckedReadFileSystem{FS: options.FileSystem}
	e := &Engine{
		options: options, directory: directory, groups: map[base.GroupID]*Group{},
		disk:   diskMonitor{fileSystem: options.FileSystem, directory: directory},
		failed: make(chan struct{}), fileSetWakeups: make(chan struct{}, 1), sortWakeups: make(chan struct{}, 1),
		scanMemory:      scanMemory{account: memory.NewAccount(options.MemoryBytes / workDivisor)},
		damage:          damageState{shared: map[keyspaceRange]*sharedDamage{}},
		prefetchHelpers: semaphore.NewWeighted(maxPrefetchHelperCount),
	}
	e.databases.Store(new([]*database))
	e.lifetime, e.stop = context.WithCancel(context.Background())
	e.checkpoints.engine, e.checkpoints.spaceWakeups = e, make(chan struct{}, 1)
	e.flusher.initialize(e, options.MemoryBytes/2)
	e.rows.budgetBytes, e.reads.origin = options.MemoryBytes/8, time.Now()
	if err := e.openDirectory(); err != nil {
		e.stop()
		return nil, fmt.Errorf("open storage %s: %w", directory, err)
	}
	e.SetChangeRetention(DefaultChangeRetention)
	e.disk.refresh()
	_ = e.growReserveFile() // Maintenance repeats it.
	e.refreshSnapshot()
	e.background.Go(e.flusher.run)
	e.background.Go(e.refreshFileSets)
	e.background.Go(e.checkpoints.freeSpace)
	e.startSorting()
	e.startMaintenance()
	return e, nil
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
		group = e.newGroup(id)
		group.space = e.allocateKeyspace(id)
		e.groups[id] = group
		e.groupCount.Add(1)
	}
	return group
}

func (e *Engine) newGroup(id base.GroupID) *Group {
	group := &Group{engine: e, id: id, descriptor: descriptor{group: id}}
	group.changeFloor.Store(noChangeFloor)
	group.expiry.nextStoredMillis, group.expiry.rewindMillis = math.MaxInt64, math.MaxInt64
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
	if err := e.retryInstallation(func() error { return e.replaceGroup(id, nil) }); err != nil {
		return fmt.Errorf("drop %v: %w", id, err)
	}
	return nil
}

// Failed is closed when the engine cannot continue. Err returns the cause.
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
		e.checkpoints.closeReader()
		if e.Err() == nil {
			err = e.Flush()
		}
		e.lockIngestion()
		defer e.ingestMutex.Unlock()
		e.publishSnapshot(nil).release()
		for deadline := time.Now().Add(closeTimeout); e.snapshotCount.Load() > 0 || e.files.IsInUse(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				// Pebble would panic in a later read.
				err = errors.Join(err, fmt.Errorf("close storage: a view or pin is still open after %v", closeTimeout))
				return
			}
		}
		e.changeFiles.deleteGarbage()
		err = errors.Join(err, e.closeDatabases(), e.directoryFile.Close(), e.directoryLock.Close())
	})
	return err
}
