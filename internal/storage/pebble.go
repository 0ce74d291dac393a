package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

const (
	// Compactions take a quarter of the cores. Pebble adds one for every sublevelsPerCompaction, up to half of the cores.
	minCompactionConcurrency = 3
	maxCompactionConcurrency = 8
	sublevelsPerCompaction   = 12
	// A stack that leaves level 0 rewrites its part of the level below, whose size follows Options.MemoryBytes.
	minBaseLevelBytes, maxBaseLevelBytes = 64 << 20, 4 << 30
	// deletionBytesPerSecond paces the deletion of obsolete files. Pebble exceeds it when they
	// accumulate or the disk is nearly full.
	deletionBytesPerSecond = 128 << 20

	// Larger blocks speed up scans and compactions and slow down uncached point reads.
	blockBytes      = 8 << 10
	indexBlockBytes = 32 << 10
	// A read probes a filter in each run of level 0, so those have 0.3% false positives instead of 1%.
	level0FilterBits, lowerLevelFilterBits = 16, 10
	// maxFileBytes also bounds a filter block, which is read as a whole.
	maxFileBytes = 64 << 20
	// Pebble rewrites its manifest at maxManifestBytes, once the edits have as many files as the database. Each checkpoint
	// copies the manifest, and pebble.Open needs about six times its size in memory.
	maxManifestBytes = 1 << 20
	// A manifest above maxReplayedManifestBytes is filtered first. Releases up to 0.3.0 wrote up to 128 MiB.
	maxReplayedManifestBytes = 4 * maxManifestBytes
)

// ComputeBlockCacheBytes returns the block cache's share of Options.MemoryBytes. In a build with cgo, that
// cache is outside the Go heap.
func ComputeBlockCacheBytes(memoryBytes int64) int64 { return memoryBytes / 8 * 3 }

// newPebbleOptions returns options with a Cache and a FileCache, whose references closeDatabases releases.
func (e *Engine) newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                  compactionFileSystem{pebbleutil.ManifestFileSystem{FS: metadataFileSystem{e.options.FileSystem, e}}, e},
		FormatMajorVersion:  pebble.FormatTableFormatV6,
		Cache:               pebble.NewCache(ComputeBlockCacheBytes(e.options.MemoryBytes)),
		MaxManifestFileSize: maxManifestBytes,
		MaxOpenFiles:        getMaxOpenFiles(),
		// Nothing is written through Pebble's memtable.
		DisableWAL:   true,
		MemTableSize: 64 << 10,
		// planCompaction, not Pebble, selects the compactions of level 0.
		L0CompactionThreshold:      math.MaxInt32,
		L0StopWritesThreshold:      math.MaxInt32,
		L0CompactionFileThreshold:  math.MaxInt32,
		LBaseMaxBytes:              min(max(e.options.MemoryBytes, minBaseLevelBytes), maxBaseLevelBytes),
		CompactionConcurrencyRange: e.getCompactionConcurrency,
		TargetByteDeletionRate:     deletionBytesPerSecond,
		Logger:                     pebbleLogger{},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !isCorruption(err) {
					e.disk.recordWriteError(fmt.Errorf("compact storage: %w", err))
				} else if !e.isCompactionError(err) {
					time.Sleep(damagedFileRetryInterval)
				}
				if !e.hasBackgroundError.Swap(true) {
					slog.Warn("storage compaction will be retried", "error", err.Error())
				}
			},
		},
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(int64(8<<20)<<level, maxFileBytes)
	}
	// With readaheadFile, readahead is at most 512 KiB. The kernel's can be megabytes, which would turn a
	// paced scan into bursts.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	options.Experimental.L0CompactionConcurrency = sublevelsPerCompaction
	options.Experimental.CompactionDebtConcurrency = math.MaxUint64 // Pebble counts all of level 0 as debt.
	// The scans of an export must not start compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Levels[0].FilterPolicy = &pebbleutil.FilterPolicy{ParseID: parseStoredTransactionID, BitsPerKey: level0FilterBits}
	options.Levels[1].FilterPolicy = &pebbleutil.FilterPolicy{ParseID: parseStoredTransactionID, BitsPerKey: lowerLevelFilterBits}
	options.Filters = map[string]pebble.FilterPolicy{pebbleutil.UndividedFilterPolicy.Name(): pebbleutil.UndividedFilterPolicy}
	options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = blockBytes, indexBlockBytes
	// A block ends before a record that overflows it, however little it has. Small records then share no block with a large value.
	options.Levels[0].BlockSizeThreshold = 1
	options.EnsureDefaults()
	options.FileCache = pebble.NewFileCache(options.Experimental.FileCacheShards, pebble.FileCacheSize(options.MaxOpenFiles))
	return options
}

// newPebbleOptions adds what depends on the database to the engine's options.
func (d *database) newPebbleOptions() *pebble.Options {
	e := d.engine
	options, listener := e.pebbleOptions.Clone(), *e.pebbleOptions.EventListener
	if d == e.root {
		options.Lock = e.directoryLock
	}
	listener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		d.reportFileDamage(getFileBounds(info.Bounds.Start, info.Bounds.End.Key), fmt.Errorf("%w in %s: %w", base.ErrCorrupt, info.Path, info.Details))
	}
	listener.CompactionBegin, listener.CompactionEnd = d.noteCompactionBegin, d.noteCompactionEnd
	options.EventListener, options.Experimental.CompactionScheduler = &listener, &d.compactionScheduler
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, e.findFileBoundary(d.number.decodeKeyspace(startKey)).encodeKey(sectionRecords, nil), nil
	}
	return options
}

// damagedFileRetryInterval paces Pebble's compactions and table statistics, which retry a damaged file without a delay.
const damagedFileRetryInterval = 20 * time.Millisecond

// isCompactionError reports whether err has ended a compaction. Pebble holds its mutex while it reports such an error.
func (e *Engine) isCompactionError(err error) bool {
	failed := e.failedCompaction.Load()
	return failed != nil && errors.Is(err, failed.Err)
}

func (e *Engine) getCompactionConcurrency() (lower, upper int) {
	if e.isSpaceShort() {
		return 1, 1 // Each compaction needs room for its output.
	}
	if sizes := e.sizes.Load(); sizes != nil && sizes.hasLongKeys {
		return 1, 1 // Only a compaction that starts alone can select its block sizes.
	}
	upper = min(max(runtime.GOMAXPROCS(0)/2, minCompactionConcurrency), maxCompactionConcurrency, e.limitConcurrency(compactionCopyCount))
	return min(max(runtime.GOMAXPROCS(0)/4, 1), minCompactionConcurrency, upper), upper
}

// getMaxOpenFiles gives a sixth of the process's file descriptors to Pebble, and as many to the FileSets.
// Pebble's default of 1,000 covers 64 GB, beyond which most reads would first open a file and read its metadata.
func getMaxOpenFiles() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0
	}
	return int(min(limit.Cur/6, 1<<20))
}

// pebbleLogger sends Pebble's messages to log/slog.
type pebbleLogger struct{}

func (pebbleLogger) Infof(format string, arguments ...any) {
	slog.Debug("storage engine", "message", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("storage engine", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it when, for example, it cannot sync its manifest. A panic
// would exit with status 2, which is that of a usage error.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	slog.Error("storage engine cannot continue", "error", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}
