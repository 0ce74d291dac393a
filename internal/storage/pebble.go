package storage

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/lirawell/stillpoint/internal/base"
)

func (e *Engine) newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          e.options.FileSystem,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   e.options.MemoryBytes / 2,
		MemTableSize:                uint64(min(max(e.options.MemoryBytes/8, 1<<20), 1<<30)),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				e.fail(fmt.Errorf("%w in %s: %w", base.ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EnsureDefaults()
	return options
}

// classifyError makes an error for damaged Pebble files wrap base.ErrCorrupt, and fails the engine.
func (e *Engine) classifyError(err error) error {
	if err != nil && !errors.Is(err, base.ErrCorrupt) && pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", base.ErrCorrupt, err)
		e.fail(err)
	}
	return err
}

// pebbleLogger sends Pebble's messages to log/slog.
type pebbleLogger struct{}

func (pebbleLogger) Infof(format string, arguments ...any) {
	slog.Debug("storage engine", "message", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("storage engine", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it when, for example, it cannot sync its manifest.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("storage engine: " + fmt.Sprintf(format, arguments...))
}
