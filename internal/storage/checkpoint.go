package storage

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// A checkpoint is a directory with hard links to the sstables of one generation, and a copy of Pebble's manifest.
// It is valid only while it has a readable description, which is written last and deleted first.
const (
	checkpointDirectory       = "checkpoints"
	checkpointDescriptionName = "description"
	checkpointFormatVersion   = 1
)

// Checkpoint describes an earlier state of the local replicas of one generation. It is read-only.
type Checkpoint struct {
	FormatVersion int             `json:"format_version"`
	Number        uint64          `json:"number"`
	Generation    base.Generation `json:"generation"`
	// Epoch is that of the CheckpointPolicy.
	Epoch uint64    `json:"epoch"`
	Time  time.Time `json:"time"`
	// Shards has each replica as of its last flush, so they are not of one instant.
	Shards map[base.ShardID]CheckpointShard `json:"shards"`
	// Files has the sstables.
	Files []checkpointFile `json:"files"`
	// manifestBytes is the size of the copy of Pebble's manifest.
	manifestBytes int64
}

// CheckpointShard identifies the last Raft entry that a replica in a Checkpoint includes.
type CheckpointShard struct {
	Index          uint64 `json:"index"`
	Term           uint64 `json:"term"`
	KeyspacePrefix uint32 `json:"keyspace"`
}

// checkpointFile has the size of an sstable too, because databases with a common ancestor reuse numbers.
type checkpointFile struct {
	Number    uint64 `json:"number"`
	ByteCount int64  `json:"bytes"`
}

// checkpointStore has the checkpoints of an engine.
type checkpointStore struct {
	engine       *Engine
	policy       atomic.Pointer[CheckpointPolicy]
	spaceWakeups chan struct{}
	// retainedBytes is the size of the manifests and sstables that only checkpoints have.
	retainedBytes  atomic.Int64
	changeLogBytes atomic.Int64
	// lastNumber and measuredInputs belong to the checkpointScheduler.
	lastNumber     uint64
	measuredInputs retentionInputs

	// deletionMutex serializes deleteWhileSpaceIsShort, and measurementMutex measureRetainedBytes.
	deletionMutex, measurementMutex sync.Mutex

	readerMutex sync.Mutex
	reader      *CheckpointReader
	// keptMutexes has a *sync.Mutex for each base.Generation that has been kept.
	keptMutexes sync.Map

	mutex sync.Mutex
	// list is oldest first. It is replaced, never modified.
	list []*Checkpoint
	// openNumber is the checkpoint that a CheckpointReader uses, or 0.
	openNumber uint64
	// damagedShards has the shards whose damage was found since the last call of removeDamagedShards.
	damagedShards []base.ShardID
}

// ListCheckpoints returns a read-only list, oldest first. It does no I/O.
func (e *Engine) ListCheckpoints() []*Checkpoint { return e.checkpoints.getList() }

func (s *checkpointStore) getList() []*Checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.list
}

// GetCheckpointBytes returns the disk space that the engine frees by deleting its checkpoints when space is short.
func (e *Engine) GetCheckpointBytes() int64 { return e.checkpoints.retainedBytes.Load() }

func (s *checkpointStore) getPath(number uint64, name string) string {
	return s.engine.options.FileSystem.PathJoin(s.engine.directory, checkpointDirectory, strconv.FormatUint(number, 10), name)
}

// load runs in Open. It deletes each checkpoint that it cannot read, because no state depends on one.
func (s *checkpointStore) load() {
	e := s.engine
	names, _ := e.listDirectory(e.options.FileSystem.PathJoin(e.directory, checkpointDirectory))
	for _, name := range names {
		number, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue
		}
		s.lastNumber = max(s.lastNumber, number)
		var stored Checkpoint
		data, err := datadir.ReadChecksummedFile(e.options.FileSystem, s.getPath(number, checkpointDescriptionName))
		if cmp.Or(err, json.Unmarshal(data, &stored)) == nil && stored.FormatVersion == checkpointFormatVersion && stored.Number == number {
			stored.manifestBytes = pebbleutil.MeasureManifest(e.options.FileSystem, s.getPath(number, ""))
			s.list = append(s.list, &stored)
		} else {
			s.deleteCheckpoint(number, "it is unfinished or unreadable")
		}
	}
	slices.SortFunc(s.list, func(first, second *Checkpoint) int { return cmp.Compare(first.Number, second.Number) })
}

// createCheckpoint links the flushed state of the undamaged groups of policy.Generation. It flushes nothing.
func (s *checkpointStore) createCheckpoint(policy CheckpointPolicy) error {
	s.lastNumber++
	created := &Checkpoint{FormatVersion: checkpointFormatVersion, Number: s.lastNumber, Generation: policy.Generation, Epoch: policy.Epoch}
	err := s.linkGroups(created, s.getPath(created.Number, ""), func(listed listedGroup, stored descriptor, readErr error) bool {
		return readErr == nil && !stored.isExpiryIndexIncomplete && !s.engine.hasDamagedFile(listed.space)
	})
	if err == nil {
		created.Files, err = s.listFiles(created.Number)
		created.manifestBytes = pebbleutil.MeasureManifest(s.engine.options.FileSystem, s.getPath(created.Number, ""))
	}
	if err == nil {
		err = s.writeDescription(created)
	}
	if err != nil {
		s.deleteCheckpoint(created.Number, "it is unfinished")
		return fmt.Errorf("create checkpoint %d: %w", created.Number, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.list = append(slices.Clip(s.list), created)
	return nil
}

// linkGroups creates directory with the selected groups, and sets the Time and the Shards of checkpoint. isSelected also
// receives the error of reading the descriptor.
func (s *checkpointStore) linkGroups(checkpoint *Checkpoint, directory string, isSelected func(listedGroup, descriptor, error) bool) error {
	e := s.engine
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	checkpoint.Time, checkpoint.Shards = time.Now(), map[base.ShardID]CheckpointShard{}
	d := e.selectDatabase(checkpoint.Generation)
	var spans []pebble.CheckpointSpan
	for _, listed := range e.listShardGroups(checkpoint.Generation) {
		stored, _, err := readDescriptor(d, listed.space)
		if errors.Is(err, pebble.ErrNotFound) || !isSelected(listed, stored, err) {
			continue
		}
		if err != nil {
			stored.applied = Applied{Index: listed.group.GetDurableIndex(), Term: listed.group.GetApplied().Term}
		}
		checkpoint.Shards[listed.group.id.Shard()] = CheckpointShard{stored.applied.Index, stored.applied.Term, listed.space.getPrefix()}
		lower, upper := keyspaceRange{listed.space, listed.space}.encodeBounds()
		spans = append(spans, pebble.CheckpointSpan{Start: lower, End: upper})
	}
	return pebbleutil.CreateCheckpoint(d.DB, directory, spans)
}

func (e *Engine) listShardGroups(generation base.Generation) []listedGroup {
	return slices.DeleteFunc(e.listByKeyspace(), func(listed listedGroup) bool {
		return listed.group.id == base.SystemGroup || listed.group.id.Generation() != generation
	})
}

func (s *checkpointStore) listFiles(number uint64) (files []checkpointFile, err error) {
	names, err := s.engine.options.FileSystem.List(s.getPath(number, ""))
	for _, name := range names {
		var file checkpointFile
		if _, err := fmt.Sscanf(name, "%d.sst", &file.Number); err != nil {
			continue
		}
		info, err := s.engine.options.FileSystem.Stat(s.getPath(number, name))
		if err != nil {
			return nil, err
		}
		file.ByteCount = info.Size()
		files = append(files, file)
	}
	return files, err
}

func (s *checkpointStore) writeDescription(checkpoint *Checkpoint) error {
	data, err := json.Marshal(checkpoint)
	if err != nil {
		return err
	}
	return datadir.WriteChecksummedFile(s.engine.options.FileSystem, s.getPath(checkpoint.Number, checkpointDescriptionName), data)
}

// deleteCheckpoint only logs a failure. The next Open deletes what remains without a description.
func (s *checkpointStore) deleteCheckpoint(number uint64, reason string) {
	s.mutex.Lock()
	s.list = slices.DeleteFunc(slices.Clone(s.list), func(other *Checkpoint) bool { return other.Number == number })
	s.mutex.Unlock()
	slog.Debug("deleting a checkpoint", "checkpoint", number, "reason", reason)
	fileSystem := s.engine.options.FileSystem
	_ = fileSystem.Remove(s.getPath(number, checkpointDescriptionName)) // RemoveAll reports the error.
	if err := fileSystem.RemoveAll(s.getPath(number, "")); err != nil {
		slog.Warn("a checkpoint was not deleted", "checkpoint", number, "error", err.Error())
	}
}

// noteDamage does no I/O.
func (s *checkpointStore) noteDamage(shard base.ShardID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damagedShards = append(s.damagedShards, shard)
}

// removeDamagedShards removes the shards of noteDamage from all checkpoints, which may share the damaged file.
func (s *checkpointStore) removeDamagedShards() error {
	s.mutex.Lock()
	var changed []*Checkpoint
	for index, checkpoint := range s.list {
		if !slices.ContainsFunc(s.damagedShards, checkpoint.HasShard) {
			continue
		}
		next := *checkpoint
		next.Shards = maps.Clone(next.Shards)
		maps.DeleteFunc(next.Shards, func(shard base.ShardID, _ CheckpointShard) bool { return slices.Contains(s.damagedShards, shard) })
		s.list, changed = slices.Replace(slices.Clone(s.list), index, index+1, &next), append(changed, &next)
	}
	s.damagedShards = nil
	s.mutex.Unlock()
	var errs []error
	for _, checkpoint := range changed {
		errs = append(errs, s.writeDescription(checkpoint))
	}
	return errors.Join(errs...)
}

// HasShard reports whether the checkpoint has a replica of shard.
func (c *Checkpoint) HasShard(shard base.ShardID) bool {
	_, isFound := c.Shards[shard]
	return isFound
}
