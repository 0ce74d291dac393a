package storage

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
)

// Pin keeps the state of some groups readable while they change, are replaced or are dropped. Its
// methods are safe for concurrent use, except that Close must follow the last read.
type Pin struct {
	engine    *Engine
	snapshot  *pebble.Snapshot
	spaces    map[base.GroupID]keyspace
	closeOnce sync.Once
}

// Pin pins the latest committed state of groups, without I/O. The groups are pinned at one instant
// only if the caller prevents commits during the call.
func (e *Engine) Pin(groups []base.GroupID) (*Pin, error) {
	pin := &Pin{engine: e, spaces: make(map[base.GroupID]keyspace, len(groups))}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, id := range groups {
		if _, isDuplicate := pin.spaces[id]; isDuplicate {
			continue
		}
		group := e.groups[id]
		if group == nil {
			return nil, fmt.Errorf("pin %v: %w", id, ErrNoGroup)
		}
		group.mutex.RLock()
		defer group.mutex.RUnlock()
		if group.descriptor.isDropped {
			return nil, fmt.Errorf("pin %v: %w", id, ErrNoGroup)
		}
		pin.spaces[id] = group.space
	}
	pin.snapshot = e.database.NewSnapshot()
	return pin, nil
}

// GetReader returns a new reader of the group id. If the pin does not include id, reads return
// ErrNoGroup.
func (p *Pin) GetReader(id base.GroupID) Reader {
	space, found := p.spaces[id]
	if !found {
		return failedReader{fmt.Errorf("read pin of %v: %w", id, ErrNoGroup)}
	}
	return &pebbleReader{engine: p.engine, source: p.snapshot, space: space}
}

// GetApplied returns the pinned Applied of the group id.
func (p *Pin) GetApplied(id base.GroupID) (Applied, error) {
	space, found := p.spaces[id]
	if !found {
		return Applied{}, fmt.Errorf("read pin of %v: %w", id, ErrNoGroup)
	}
	value, closer, err := p.snapshot.Get(space.encodeKey(sectionDescriptor, nil))
	if err == pebble.ErrNotFound { //nolint:errorlint // Pebble returns it unwrapped.
		return Applied{}, nil
	} else if err != nil {
		return Applied{}, p.engine.classifyError(err)
	}
	defer closer.Close() //nolint:errcheck // Read-only.
	descriptor, err := decodeDescriptor(value)
	return descriptor.applied, err
}

// Close releases the pin. Later calls do nothing.
func (p *Pin) Close() {
	p.closeOnce.Do(func() { _ = p.snapshot.Close() })
}

// failedReader returns err from every read.
type failedReader struct{ err error }

func (r failedReader) Get([]byte) ([]byte, bool, error) { return nil, false, r.err }

func (r failedReader) Scan(_, _ []byte, _ func(key, value []byte) bool) error { return r.err }
