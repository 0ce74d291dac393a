package export

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	testGeneration = base.Generation(1)
	valueBytes     = 200
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture applies the same writes to each replica, and exports from one of them.
type fixture struct {
	testing.TB
	random     *rand.ChaCha8
	replicas   []*storage.Engine
	repository *repository.Repository
	recipients []string
	packBytes  int64
	// maxBaseBytes is that of each range.
	maxBaseBytes int64
	// hasDocuments selects JSON values, which compress to about a quarter.
	hasDocuments bool
	// shards is the last snapshot.
	shards        []repository.Shard
	snapshotCount uint64
	lastIndex     uint64
}

func openEngine(t testing.TB, directory string, options storage.Options) *storage.Engine {
	engine, err := storage.Open(directory, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, engine.Close()) })
	return engine
}

func openMemoryEngine(t testing.TB, fileSystem vfs.FS) *storage.Engine {
	return openEngine(t, "/engine", storage.Options{FileSystem: fileSystem, MemoryBytes: 4 << 20})
}

func newFixture(t testing.TB, shardCount int, replicas ...*storage.Engine) *fixture {
	store, err := repository.Open(t.Context(), t.TempDir(), repository.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	f := &fixture{TB: t, random: rand.NewChaCha8([32]byte{}), replicas: replicas, repository: store}
	for shard := range base.ShardID(shardCount) {
		f.shards = append(f.shards, repository.Shard{ID: shard + 1})
	}
	return f
}

func encodeKey(number int) []byte {
	hash := uint64(number) * 0x9e3779b97f4a7c15
	return binary.BigEndian.AppendUint64(append([]byte{byte(hash >> 58), byte(hash >> 50)}, "\x10account:00000000"...), hash)
}

// write sets the numbered keys of each shard to incompressible values of length bytes, or deletes
// them if length is negative. It returns the bytes of the distinct changed keys and their values.
func (f *fixture) write(numbers []int, length int) (changedBytes int64) {
	value := make([]byte, max(length, 0))
	for _, shard := range f.shards {
		for batchNumbers := range slices.Chunk(numbers, 1000) {
			var batches []*storage.Batch
			for _, engine := range f.replicas {
				group, err := engine.OpenGroup(base.NewGroupID(testGeneration, shard.ID))
				requireNoError(f, err)
				batches = append(batches, group.NewBatch())
			}
			for _, number := range batchNumbers {
				f.fillValue(value)
				for _, batch := range batches {
					if length < 0 {
						batch.Delete(encodeKey(number))
					} else {
						batch.Set(encodeKey(number), value)
					}
				}
			}
			f.lastIndex++
			for _, batch := range batches {
				requireNoError(f, batch.Commit(storage.Applied{Index: f.lastIndex, Term: 3}))
			}
		}
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(numbers))))
	return int64(len(f.shards) * distinctCount * (len(encodeKey(0)) + len(value)))
}

func (f *fixture) fillValue(value []byte) {
	if !f.hasDocuments {
		_, _ = f.random.Read(value)
		return
	}
	first, second := f.random.Uint64(), f.random.Uint64()
	copy(value, fmt.Appendf(value[:0], `{"id":"pay_%016x","account":"acct_%08d","merchant":"merchant_%04d","amount":%7d,"currency":"EUR",`+
		`"status":"captured","method":"card","created":"2027-01-07T12:%02d:%02dZ","attempt":1}`,
		first, second%1e8, second>>32%1e4, first%1e6, second>>48%60, second>>56%60))
}

func listRange(first, end int) (numbers []int) {
	for number := first; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

// drawKeys returns count distinct key numbers below keyCount, uniform or zipfian with exponent 0.99.
func (f *fixture) drawKeys(count, keyCount int, isSkewed bool) (numbers []int) {
	random, isDrawn := rand.New(f.random), map[int]bool{}
	for len(numbers) < count {
		number := random.IntN(keyCount)
		if isSkewed {
			number = int(math.Pow(1+(math.Pow(float64(keyCount), 0.01)-1)*random.Float64(), 100)) - 1
		}
		if !isDrawn[number] {
			isDrawn[number], numbers = true, append(numbers, number)
		}
	}
	return numbers
}

func (f *fixture) pinReplica(replica int) *storage.Pin {
	var groups []base.GroupID
	for _, shard := range f.shards {
		groups = append(groups, base.NewGroupID(testGeneration, shard.ID))
	}
	pin, err := f.replicas[replica].Pin(groups)
	requireNoError(f, err)
	return pin
}

func (f *fixture) newRequest(pin *storage.Pin) Request {
	f.snapshotCount++
	request := Request{Pin: pin, Repository: f.repository, SnapshotID: repository.FormatID("test", f.snapshotCount), Node: 1,
		Generation: testGeneration, Recipients: f.recipients, PackBytes: f.packBytes}
	for _, shard := range f.shards {
		request.Ranges = append(request.Ranges, Range{Shard: shard.ID, AfterIndex: shard.AppliedIndex, MaxBaseBytes: f.maxBaseBytes})
	}
	return request
}

// export adds the result of request to the chains.
func (f *fixture) export(ctx context.Context, request Request) error {
	results, err := WriteRanges(ctx, request)
	for _, result := range results {
		if result.AfterIndex != 0 {
			result.Pieces = slices.Concat(f.shards[result.ID-1].Pieces, result.Pieces)
		}
		f.shards[result.ID-1] = result.Shard
	}
	return err
}

// takeSnapshot exports replica, and returns the size of the new packs.
func (f *fixture) takeSnapshot(replica int) (uploadedBytes int64) {
	pin := f.pinReplica(replica)
	defer pin.Close()
	request := f.newRequest(pin)
	requireNoError(f, f.export(f.Context(), request))
	for _, pack := range repository.ListPacks(f.shards) {
		if pack.SnapshotID == request.SnapshotID {
			uploadedBytes += pack.Size
		}
	}
	return uploadedBytes
}

// checkSnapshot compares the last snapshot with the first replica. It returns the bytes that a
// restore reads, divided by the live bytes.
func (f *fixture) checkSnapshot() (readRatio float64) {
	f.Helper()
	pin := f.pinReplica(0)
	defer pin.Close()
	var liveBytes int
	for _, shard := range f.shards {
		group := base.NewGroupID(testGeneration, shard.ID)
		if applied, err := pin.GetApplied(group); err != nil || applied.Index != shard.AppliedIndex || applied.Term != shard.Term {
			f.Fatalf("shard %d is at index %d and term %d, expected %+v; error %v", shard.ID, shard.AppliedIndex, shard.Term, applied, err)
		}
		iterator := repository.NewPieceReader(f.repository).NewIterator(f.Context(), shard.Pieces)
		findNextValue := func() bool {
			for iterator.Next() {
				if !iterator.IsTombstone() {
					return true
				}
			}
			requireNoError(f, iterator.Err())
			return false
		}
		requireNoError(f, pin.GetReader(group).Scan(nil, nil, func(key, value []byte) bool {
			if !findNextValue() || !bytes.Equal(iterator.Key(), key) || !bytes.Equal(iterator.Value(), value) {
				f.Fatalf("snapshot %d, shard %d: record %q is missing or differs", f.snapshotCount, shard.ID, key)
			}
			liveBytes += len(key) + len(value)
			return true
		}))
		if findNextValue() {
			f.Fatalf("snapshot %d, shard %d: deleted record %q is present", f.snapshotCount, shard.ID, iterator.Key())
		}
	}
	return float64(f.getChainBytes()) / float64(liveBytes)
}

func (f *fixture) getChainBytes() (byteCount int64) {
	for _, shard := range f.shards {
		for _, piece := range shard.Pieces {
			byteCount += piece.Length
		}
	}
	return byteCount
}

func (f *fixture) requireChainLength(expected int) {
	f.Helper()
	for _, shard := range f.shards {
		if len(shard.Pieces) != expected {
			f.Fatalf("shard %d has %d pieces, expected %d", shard.ID, len(shard.Pieces), expected)
		}
	}
}
