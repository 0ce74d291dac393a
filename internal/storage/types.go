// Package storage stores the state of all Raft groups of one node. Each group is an ordered map of
// byte strings. The engine has no write-ahead log: after a crash a group has the state of some
// earlier Commit, and its owner replays the Raft log from that Commit's applied index.
package storage

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// DefaultMemoryBytes is the default of Options.MemoryBytes.
const DefaultMemoryBytes = 1 << 30

var (
	// ErrClosed is returned by operations on a closed Engine or Pin.
	ErrClosed = errors.New("storage is closed")
	// ErrUnreadable is wrapped by the error of a Get or Scan that could not read a file.
	ErrUnreadable = errors.New("read storage")
	// ErrNoGroup is returned by operations on a group that was dropped or is not part of a Pin.
	ErrNoGroup = errors.New("group is not stored")
	// ErrChangeLogGap means that the change log does not reach back to the requested index.
	ErrChangeLogGap = errors.New("change log has a gap")
)

// Reader reads one consistent state of one group. It is not safe for concurrent use. Damaged files
// cause errors that wrap base.ErrCorrupt.
type Reader interface {
	// Get returns the value of key. The value stays valid and must not be modified.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan calls visit for the keys in [lower, upper) in ascending order, until visit returns false.
	// A nil upper means no bound. key and value are valid only during the call. visit may read, but
	// must not write.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
	// ScanReverse is Scan in descending order.
	ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error
	// ScanBounded is Scan, but it may stop once it has skipped about maxTombstoneCount deleted keys. It then
	// returns a key above lower from which to continue, and otherwise nil.
	ScanBounded(lower, upper []byte, maxTombstoneCount int, visit func(key, value []byte) bool) (resumeKey []byte, err error)
}

// Writer is a Reader that also reads its own writes. Its methods copy their arguments.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DiscardRange frees the keys in [lower, upper), at a cost that does not depend on their number. It is for keys
	// that no longer matter: they may stay readable for some minutes or until Engine.Flush, the change log does not record
	// their removal, and they must not be written again. upper must not be nil.
	DiscardRange(lower, upper []byte)
}

// ReadObserver is called around each Get of a Batch that may wait for the disk.
type ReadObserver interface {
	BeginRead()
	EndRead()
}

// Applied identifies the last Raft entry that a group's state includes. It is stored atomically with
// that state. It is zero for a group that was never committed.
type Applied struct {
	Index, Term uint64
	// Configuration is opaque to the engine. Callers must not modify one that the engine returns.
	Configuration []byte
}

// Options configures an Engine. The zero value selects the defaults.
type Options struct {
	// MemoryBytes is divided into unflushed writes (half), cached rows (an eighth), and cached blocks
	// and filters. Memory is allocated on demand.
	MemoryBytes int64
	// Pacer paces flushes, compactions and deletions. Nil means unpaced.
	Pacer *pace.Pacer
	// GetExpiry returns the Unix time in milliseconds at which a shard's record expires, or 0 if it does not.
	// If it is nil, no record expires, and a later engine must not rely on Group.ListDueKeys for what this one wrote.
	GetExpiry func(key, value []byte) int64
	// ScrubInterval is the time in which all sstables are read and verified once. Zero means never.
	ScrubInterval time.Duration
	// FileSystem defaults to that of the operating system.
	FileSystem vfs.FS
}
