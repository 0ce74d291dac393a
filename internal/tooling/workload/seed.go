package workload

import (
	"bytes"
	"context"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	seedShardCount = 64
	// counterSpacing is the number of values for each counter of a Seed.
	counterSpacing = 16
	counterSuffix  = 'c'
	// SeedCounterValue is the initial value of each counter of a Seed.
	SeedCounterValue = 1_000_000
)

// Seed is a data set that is loaded by a restore, which is several times faster than a preload. It has
// the preloadable keys of a Config without groups, and integer counters that sort between them.
type Seed struct {
	config   Config
	keyspace *Keyspace
}

// NewSeed returns the data set of config.
func NewSeed(config Config) *Seed { return &Seed{config, NewKeyspace(config, 0, 0)} }

// CountCounters returns the number of counters.
func (s *Seed) CountCounters() int { return s.config.KeyCount / counterSpacing }

// AppendCounterName appends the key of a counter.
func (s *Seed) AppendCounterName(buffer []byte, counter int) []byte {
	return append(s.keyspace.AppendName(buffer, uint32(counter*counterSpacing)), counterSuffix)
}

// IsCounter reports whether key names a counter.
func (s *Seed) IsCounter(key []byte) bool {
	return bytes.HasSuffix(key, []byte{counterSuffix}) && len(key) == len(s.AppendCounterName(nil, 0))
}

// appendName appends the key of an item: twice the key number, plus 1 for the counter after that key.
func (s *Seed) appendName(buffer []byte, item uint32) []byte {
	if item%2 == 1 {
		return s.AppendCounterName(buffer, int(item/2/counterSpacing))
	}
	return s.keyspace.AppendName(buffer, item/2)
}

// listItemsBySlot returns the items of each slot in ascending order of their keys.
func (s *Seed) listItemsBySlot() [][]uint32 {
	items := make([][]uint32, base.SlotCount)
	var name []byte
	add := func(item int) {
		name = s.appendName(name[:0], uint32(item))
		slot := base.ComputeSlot(name)
		items[slot] = append(items[slot], uint32(item))
	}
	for key := range s.config.KeyCount {
		add(2 * key)
		if key%counterSpacing == 0 && key/counterSpacing < s.CountCounters() {
			add(2*key + 1)
		}
	}
	return items
}

// WriteSnapshot publishes the data set as a snapshot in target.
func (s *Seed) WriteSnapshot(ctx context.Context, target *repository.Repository) error {
	id, items := repository.NewID("seed", 1, 0), s.listItemsBySlot()
	shards := make([]repository.Shard, seedShardCount)
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range shards {
		writers.Go(func() error {
			shards[index] = repository.Shard{ID: base.ShardID(index + 1), AppliedIndex: 1, Term: 1, Node: 1}
			writer, err := target.NewPackWriter(ctx, id, repository.NewPackName(1), nil)
			if err != nil {
				return err
			}
			start, end := base.GetSlotRange(shards[index].ID, seedShardCount)
			s.addRecords(writer, items[start:end])
			_ = writer.FinishPiece(1) // Commit returns the first error.
			shards[index].Pieces, err = writer.Commit()
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	now := time.Now()
	manifest := repository.Manifest{ID: id, Generation: 1, ShardCount: seedShardCount, CutTime: now, CutStartTime: now, CutEndTime: now}
	_, err := target.WriteSnapshot(ctx, manifest, shards)
	return err
}

func (s *Seed) addRecords(writer *repository.PackWriter, itemsBySlot [][]uint32) {
	var name, data, key, value []byte
	for _, items := range itemsBySlot {
		for _, item := range items {
			name = s.appendName(name[:0], item)
			if item%2 == 1 {
				data = strconv.AppendInt(data[:0], SeedCounterValue, 10)
			} else {
				data = appendValue(data[:0], name, writeID{}, s.config.ValueSizes.selectSize())
			}
			key, value = record.AppendValueKey(key[:0], name), record.AppendValue(value[:0], record.Value{Data: data})
			_ = writer.Add(key, value) // Commit returns the first error.
		}
	}
}
