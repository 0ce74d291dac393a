package repository

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// mapDriver is a driver in memory.
type mapDriver struct {
	driver.Driver
	mutex   sync.Mutex
	objects map[string][]byte
	// capacityBytes, if not 0, limits the total size of the objects.
	capacityBytes int
	// beforeDelete, if set, can refuse a deletion.
	beforeDelete         func(name string) error
	readCount, readBytes int
}

func newMapDriver() *mapDriver { return &mapDriver{objects: map[string][]byte{}} }

type mapWriter struct {
	bytes.Buffer
	store *mapDriver
	name  string
}

func (m *mapDriver) Create(_ context.Context, name string) (driver.Writer, error) {
	return &mapWriter{store: m, name: name}, nil
}

func (w *mapWriter) Abort() {}

func (w *mapWriter) Commit() error {
	if w.store.capacityBytes > 0 && w.store.countBytes()+w.Len() > w.store.capacityBytes {
		return syscall.ENOSPC
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	if _, exists := w.store.objects[w.name]; exists {
		return driver.ErrExists
	}
	w.store.objects[w.name] = w.Bytes()
	return nil
}

func (m *mapDriver) Replace(_ context.Context, name string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.objects[name] = data
	return nil
}

func (m *mapDriver) cloneObjects() map[string][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.objects)
}

func (m *mapDriver) countBytes() (total int) {
	for _, data := range m.cloneObjects() {
		total += len(data)
	}
	return total
}

func (m *mapDriver) ReadAt(_ context.Context, name string, buffer []byte, offset int64) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, exists := m.objects[name]
	if !exists {
		return 0, fmt.Errorf("%s: %w", name, ErrNotFound)
	}
	count := copy(buffer, data[min(offset, int64(len(data))):])
	m.readCount, m.readBytes = m.readCount+1, m.readBytes+count
	return count, nil
}

func (m *mapDriver) List(_ context.Context, prefix string, visit func(string, int64) error) error {
	for name, data := range m.cloneObjects() {
		if strings.HasPrefix(name, prefix) {
			if err := visit(name, int64(len(data))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *mapDriver) FindFirst(ctx context.Context, directory string, isAccepted func(string) bool) (first string, err error) {
	err = m.List(ctx, directory, func(name string, _ int64) error {
		if (first == "" || name < first) && isAccepted(name) {
			first = name
		}
		return nil
	})
	return first, err
}

func (m *mapDriver) Delete(_ context.Context, name string) (bool, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.beforeDelete != nil {
		if err := m.beforeDelete(name); err != nil {
			return false, err
		}
	}
	_, exists := m.objects[name]
	delete(m.objects, name)
	return exists, nil
}

func (m *mapDriver) AbortUploads(context.Context, string, func(string) bool) error { return nil }

func (m *mapDriver) ListHidden(context.Context, string, string) ([]string, error) { return nil, nil }

// modelCluster writes a sequence as a cluster does, and knows what each cut must contain.
type modelCluster struct {
	t      testing.TB
	target *Repository
	writer *SequenceWriter
	random *rand.Rand
	id     string
	head   Statement
	number uint64
	now    time.Time
	// logs has the changes of each shard. Element i is the entry with index i+1.
	logs [][]recordSet
	// decidedIndexes has the index of each shard in the newest cut.
	decidedIndexes []uint64
	// expected has the records of each cut, without tombstones.
	expected map[string]recordSet
}

func newModelCluster(t testing.TB, target *Repository, id string, seed uint64) *modelCluster {
	const shardCount = 3
	c := &modelCluster{
		t: t, target: target, random: rand.New(rand.NewPCG(seed, 0)), id: id, now: firstCutTime,
		logs: make([][]recordSet, shardCount), decidedIndexes: make([]uint64, shardCount), expected: map[string]recordSet{},
	}
	c.changeCoordinator()
	return c
}

func (c *modelCluster) changeCoordinator() {
	if c.writer != nil {
		c.writer.Close()
	}
	c.writer = c.target.NewSequenceWriter(c.id)
	c.t.Cleanup(c.writer.Close)
}

// fork returns a cluster that started from a copy of c's disks.
func (c *modelCluster) fork() *modelCluster {
	copied := *c
	copied.random, copied.writer, copied.logs, copied.decidedIndexes = rand.New(rand.NewPCG(c.random.Uint64(), 1)), nil, nil, slices.Clone(c.decidedIndexes)
	for _, log := range c.logs {
		copied.logs = append(copied.logs, slices.Clone(log))
	}
	copied.changeCoordinator()
	return &copied
}

func (c *modelCluster) newID() string {
	c.number += 1 + uint64(c.random.IntN(10)/9)
	return NewID(c.id, c.number, c.random.Uint32())
}

func (c *modelCluster) collectChanges(shardIndex int, afterIndex, appliedIndex uint64) recordSet {
	records := recordSet{}
	for _, entry := range c.logs[shardIndex][afterIndex:appliedIndex] {
		maps.Copy(records, entry)
	}
	maps.DeleteFunc(records, func(_ string, value []byte) bool { return value == nil && afterIndex == 0 })
	return records
}

// upload writes one pack, with a piece for the range that getRange chooses for each shard.
func (c *modelCluster) upload(id string, shards []Shard, getRange func(Shard) (afterIndex, appliedIndex uint64)) {
	writer, err := c.target.NewPackWriter(c.t.Context(), id, NewPackName(1), nil)
	mustSucceed(c.t, err)
	var owners []*Shard
	for index, shard := range shards {
		afterIndex, appliedIndex := getRange(shard)
		records := c.collectChanges(index, afterIndex, appliedIndex)
		count, err := writer.WritePiece(c.t.Context(), func(_ context.Context, visit func(base.Record) error) error {
			for _, key := range slices.Sorted(maps.Keys(records)) {
				mustSucceed(c.t, visit(base.Record{Key: []byte(key), Value: records[key], IsTombstone: records[key] == nil}))
			}
			return nil
		}, afterIndex, appliedIndex)
		mustSucceed(c.t, err)
		if count > 0 || afterIndex == 0 {
			owners = append(owners, &shards[index])
		}
	}
	pieces, err := writer.Commit()
	mustSucceed(c.t, err)
	for index, owner := range owners {
		owner.Pieces = append(owner.Pieces, pieces[index])
	}
}

// prepareCut applies some entries and uploads them. Now and then it adds merged pieces or bases, whose
// ranges overlap those of the chain at random.
func (c *modelCluster) prepareCut(kind Kind) *Cut {
	c.now = c.now.Add(5 * time.Second)
	shards, expected := make([]Shard, len(c.logs)), recordSet{}
	for index := range shards {
		for range c.random.IntN(4) {
			value := fmt.Append(nil, c.random.Uint32())
			if c.random.IntN(3) == 0 {
				value = nil
			}
			c.logs[index] = append(c.logs[index], recordSet{fmt.Sprint(index, ":", c.random.IntN(12)): value})
		}
		shards[index] = Shard{ID: base.ShardID(index + 1), AfterIndex: c.decidedIndexes[index], AppliedIndex: uint64(len(c.logs[index]))}
		if c.random.IntN(60) == 0 {
			shards[index].AfterIndex = 0
		}
		maps.Copy(expected, c.collectChanges(index, 0, shards[index].AppliedIndex))
	}
	if c.random.IntN(5) == 0 {
		c.upload(c.newID(), shards, func(shard Shard) (uint64, uint64) {
			appliedIndex := shard.AppliedIndex - min(shard.AppliedIndex, c.random.Uint64N(5))
			return appliedIndex - min(appliedIndex, []uint64{3, 10, 10, 1 << 30}[c.random.IntN(4)]), appliedIndex
		})
	}
	id := c.newID()
	c.upload(id, shards, func(shard Shard) (uint64, uint64) { return shard.AfterIndex, shard.AppliedIndex })
	c.expected[id] = expected
	return &Cut{Manifest: Manifest{ID: id, Kind: kind, ShardCount: len(shards), CutTime: c.now}, Shards: shards, IsRecoveryPoint: true}
}

// tryPublish passes the decision through its encoding, as the catalog does.
func (c *modelCluster) tryPublish(change Change) error {
	change.Time = c.now
	staged, err := c.writer.Stage(c.t.Context(), c.head, change)
	if err != nil {
		return err
	}
	decided, err := DecodeStatement(staged.Encoded)
	mustSucceed(c.t, err)
	if err := c.target.PublishStatement(c.t.Context(), decided); err != nil {
		return err
	}
	c.head = decided
	if change.Cut != nil {
		for index, shard := range change.Cut.Shards {
			c.decidedIndexes[index] = shard.AppliedIndex
		}
	}
	if merge := c.writer.merge; merge != nil {
		<-merge.done
	}
	return nil
}

func (c *modelCluster) publish(change Change) {
	c.t.Helper()
	mustSucceed(c.t, c.tryPublish(change))
}

func (c *modelCluster) publishCut(kind Kind) Manifest {
	c.t.Helper()
	c.publish(Change{Cut: c.prepareCut(kind)})
	return *c.head.Manifest
}

func (c *modelCluster) checkContents(manifest Manifest) error {
	actual := recordSet{}
	err := c.target.VisitShards(c.t.Context(), manifest, func(shard Shard) error {
		iterator := NewPieceReader(c.target).NewIterator(c.t.Context(), shard.Pieces)
		for iterator.Next() {
			if !iterator.IsTombstone() {
				actual[string(iterator.Key())] = bytes.Clone(iterator.Value())
			}
		}
		return iterator.Err()
	})
	if err == nil && !maps.EqualFunc(actual, c.expected[manifest.ID], bytes.Equal) {
		return fmt.Errorf("%s has the records %q, expected %q", manifest.ID, actual, c.expected[manifest.ID])
	}
	return err
}

func formatTimeSelector(limit time.Time) string { return "@" + limit.Format(time.RFC3339Nano) }

func (c *modelCluster) expectResolved(selector string, expected Manifest) {
	c.t.Helper()
	manifest, err := NewSelector(c.target).Resolve(c.t.Context(), selector, "")
	if err != nil || manifest.GetLink() != expected.GetLink() {
		c.t.Fatalf("%s = %q with error %v, expected %s", selector, manifest.ID, err, expected.ID)
	}
	mustSucceed(c.t, c.checkContents(manifest))
}
