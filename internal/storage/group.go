package storage

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
)

// Group is the state of one Raft group. Its methods are safe for concurrent use.
type Group struct {
	engine       *Engine
	id           base.GroupID
	durableIndex atomic.Uint64

	mutex      sync.RWMutex
	space      keyspace
	descriptor descriptor
}

// reset makes the group refer to space, whose durable state is described by current.
func (g *Group) reset(space keyspace, current descriptor) (oldSpace keyspace) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	oldSpace, g.space, g.descriptor = g.space, space, current
	g.durableIndex.Store(current.applied.Index)
	return oldSpace
}

// View calls read with the state of the latest Commit. It neither waits for nor delays writers.
func (g *Group) View(read func(Reader) error) error {
	g.mutex.RLock()
	if g.descriptor.isDropped {
		g.mutex.RUnlock()
		return fmt.Errorf("read %v: %w", g.id, ErrNoGroup)
	}
	snapshot := g.engine.database.NewSnapshot()
	reader := &pebbleReader{engine: g.engine, source: snapshot, space: g.space}
	g.mutex.RUnlock()
	defer snapshot.Close() //nolint:errcheck // Closing a snapshot cannot fail.
	return read(reader)
}

// GetApplied returns the argument of the latest Commit or installed Loader.
func (g *Group) GetApplied() Applied {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.descriptor.applied
}

// GetDurableIndex returns a lower bound of the applied index that survives a crash. It does no I/O.
func (g *Group) GetDurableIndex() uint64 { return g.durableIndex.Load() }

// Batch is a Writer whose writes become visible together, at Commit.
type Batch struct {
	pebbleReader
	group  *Group
	writes *pebble.Batch
}

// NewBatch returns an empty batch. A group has one batch at a time: the call invalidates the
// previous one, committed or not. It may block for backpressure.
func (g *Group) NewBatch() *Batch {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	writes := g.engine.database.NewIndexedBatch()
	return &Batch{pebbleReader: pebbleReader{engine: g.engine, source: writes, space: g.space}, group: g, writes: writes}
}

// Set sets the value of key.
func (b *Batch) Set(key, value []byte) {
	_ = b.writes.Set(b.encodeKey(key), value, nil) // Fails only above 4 GiB.
}

// Delete removes key.
func (b *Batch) Delete(key []byte) {
	_ = b.writes.Delete(b.encodeKey(key), nil) // Fails only above 4 GiB.
}

// Commit atomically makes the writes and applied visible. It changes only memory.
func (b *Batch) Commit(applied Applied) error {
	group := b.group
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if group.descriptor.isDropped || group.space != b.space {
		return fmt.Errorf("commit index %d of %v: %w", applied.Index, group.id, ErrNoGroup)
	}
	applied.Configuration = bytes.Clone(applied.Configuration)
	group.descriptor.applied = applied
	if err := b.writes.Set(b.space.encodeKey(sectionDescriptor, nil), group.descriptor.encode(), nil); err != nil {
		return err
	}
	return errors.Join(b.writes.Commit(pebble.NoSync), b.writes.Close())
}

// pebbleReader reads the records of one keyspace.
type pebbleReader struct {
	engine    *Engine
	source    pebble.Reader
	space     keyspace
	keyBuffer []byte
}

func (r *pebbleReader) encodeKey(key []byte) []byte {
	r.keyBuffer = r.space.appendKey(r.keyBuffer[:0], sectionRecords, key)
	return r.keyBuffer
}

// Get implements Reader.
func (r *pebbleReader) Get(key []byte) ([]byte, bool, error) {
	value, closer, err := r.source.Get(r.encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, r.engine.classifyError(err)
	}
	return append([]byte{}, value...), true, closer.Close()
}

// Scan implements Reader.
func (r *pebbleReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	var bounds pebble.IterOptions
	bounds.LowerBound, bounds.UpperBound = r.space.encodeBounds(lower, upper)
	iterator, err := r.source.NewIter(&bounds)
	if err != nil {
		return r.engine.classifyError(err)
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key()[prefixBytes:], value) {
			break
		}
	}
	return r.engine.classifyError(iterator.Close())
}
