package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// The root database is in the engine's directory. A generation that was cloned from a checkpoint has a database of
// its own, named by its generation and its number. Open deletes one beside which a file with temporarySuffix exists.
const (
	generationDirectory = "generations"
	databaseNameFormat  = "%d-%d"
	temporarySuffix     = ".temporary"
)

// databaseNumber identifies a database of one engine. That of the root is 0.
type databaseNumber uint32

// database is one Pebble database. All databases of an engine share its caches, its flusher and its ingestMutex.
type database struct {
	*pebble.DB
	engine *Engine
	number databaseNumber
	// generation is 0 for the root, which stores the groups of all generations that have no database.
	generation base.Generation
	directory  string
	files      *pebbleutil.FileCache

	compactionScheduler pebbleutil.CompactionScheduler
	blockSizer          pebbleutil.CompactionBlockSizer
	isOpen              atomic.Bool
	// Pebble's own compactions wait while suspensionCount, which suspensionMutex guards, is positive.
	suspensionMutex sync.Mutex
	suspensionCount int
	// isScrubbed belongs to scrubClones.
	isScrubbed bool
	// references counts the owner, the snapshots and the calls in progress. The last one deletes the database.
	references syncutil.ReferenceCount
}

func (e *Engine) getGenerationsPath() string {
	return e.options.FileSystem.PathJoin(e.directory, generationDirectory)
}

func (e *Engine) newGenerationDatabase(generation base.Generation, number databaseNumber) *database {
	directory := e.options.FileSystem.PathJoin(e.getGenerationsPath(), fmt.Sprintf(databaseNameFormat, generation, number))
	return &database{engine: e, number: number, generation: generation, directory: directory}
}

// open gives the caller the owner's reference. Only the root is created if it does not exist.
func (d *database) open() error {
	e, fileSystem := d.engine, d.engine.options.FileSystem
	names, err := fileSystem.List(d.directory)
	if err != nil {
		return err
	}
	if err := pebbleutil.CheckManifest(fileSystem, d.directory); err != nil {
		return classifyOpenError(err)
	}
	pebbleutil.DeleteOptionsFiles(fileSystem, d.directory)
	options := d.newPebbleOptions()
	// Without its manifest marker, Pebble would create an empty database and delete the sstables.
	options.ErrorIfNotExists = d != e.root || slices.ContainsFunc(names, isSSTable)
	if d.DB, err = pebbleutil.OpenDatabase(d.directory, options, maxReplayedManifestBytes); err != nil {
		return classifyOpenError(err)
	}
	d.files = e.files.AddDatabase(d.directory)
	d.references.Acquire()
	d.isOpen.Store(true)
	return nil
}

// openGenerationDatabases adds them to e.databases, also if it fails.
func (e *Engine) openGenerationDatabases() error {
	names, err := e.listDirectory(e.getGenerationsPath())
	if err != nil {
		return err
	}
	for _, name := range names {
		var generation base.Generation
		var number databaseNumber
		if _, err := fmt.Sscanf(name, databaseNameFormat, &generation, &number); err != nil || slices.Contains(names, name+temporarySuffix) {
			continue
		}
		e.lastDatabase.Store(max(e.lastDatabase.Load(), uint32(number)))
		d := e.newGenerationDatabase(generation, number)
		if strings.HasSuffix(name, temporarySuffix) {
			err = d.deleteFiles()
		} else if err = d.open(); err == nil {
			e.addDatabase(d)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// setTemporary durably selects whether Open deletes the database.
func (d *database) setTemporary(isTemporary bool) (err error) {
	fileSystem := d.engine.options.FileSystem
	if isTemporary {
		err = durable.SyncAndClose(fileSystem.Create(d.directory+temporarySuffix, vfs.WriteCategoryUnspecified))
	} else {
		err = fileSystem.Remove(d.directory + temporarySuffix)
	}
	if err != nil {
		return err
	}
	return d.engine.syncDirectory(d.engine.getGenerationsPath())
}

// deleteFiles deletes a temporary database that is not open.
func (d *database) deleteFiles() error {
	if err := d.engine.options.FileSystem.RemoveAll(d.directory); err != nil {
		return err
	}
	if err := d.engine.syncDirectory(d.engine.getGenerationsPath()); err != nil {
		return err
	}
	return d.setTemporary(false)
}

// release does no I/O in the caller's goroutine, which may be a compaction of the database.
func (d *database) release() {
	if !d.references.Release() {
		return
	}
	d.engine.databaseDeletions.Go(func() {
		err := errors.Join(d.Close(), d.setTemporary(true))
		if err == nil {
			err = d.deleteFiles()
		}
		if err != nil {
			slog.Warn("an unused database stays until the next start", "path", d.directory, "error", err.Error())
		}
	})
}

// listDatabases returns a read-only list that starts with the root. Only a holder of ingestMutex and mutex changes it.
func (e *Engine) listDatabases() []*database { return *e.databases.Load() }

func (e *Engine) addDatabase(d *database) {
	e.databases.Store(new(append(slices.Clip(e.listDatabases()), d)))
}

// yieldDatabases is an iter.Seq of the databases. Each stays open during its call of yield.
func (e *Engine) yieldDatabases(yield func(*database) bool) {
	for _, d := range e.listDatabases() {
		if !d.references.TryAcquire() {
			continue
		}
		isContinued := yield(d)
		d.release()
		if !isContinued {
			return
		}
	}
}

// useDatabase calls use with the database of space, or returns ErrNoGroup if that was deleted.
func (e *Engine) useDatabase(space keyspace, use func(*database) error) error {
	for d := range e.yieldDatabases {
		if d.number == space.getDatabase() {
			return use(d)
		}
	}
	return ErrNoGroup
}

// selectDatabase returns the database that stores the groups of generation.
func (e *Engine) selectDatabase(generation base.Generation) *database {
	for _, d := range e.listDatabases() {
		if d.generation == generation {
			return d
		}
	}
	return e.root
}

// allocateKeyspace returns a keyspace for the group id, whose prefix no database has used.
func (e *Engine) allocateKeyspace(id base.GroupID) keyspace {
	return e.selectDatabase(id.Generation()).number.getKeyspace(e.lastKeyspace.Add(1))
}

// removeEmptyDatabases deletes the databases without a group, once no view reads them. The caller holds ingestMutex,
// and publishes a new snapshot if the result is true.
func (e *Engine) removeEmptyDatabases() (hasRemoved bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isUsed := map[databaseNumber]bool{e.root.number: true}
	for _, group := range e.groups {
		isUsed[group.space.getDatabase()] = true
	}
	var remaining []*database
	for _, d := range e.listDatabases() {
		if isUsed[d.number] {
			remaining = append(remaining, d)
		} else {
			d.release()
			hasRemoved = true
		}
	}
	e.databases.Store(&remaining)
	return hasRemoved
}
