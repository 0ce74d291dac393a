package storage

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	benchmarkGroupCount = 48
	benchmarkKeyCount   = 1_000_000
	benchmarkBatchSize  = 32
	// flushIntervalBytes imitates Raft log truncation, which requests a flush after this many bytes.
	flushIntervalBytes = 256 << 20
)

// benchmarkStore has 27-byte record keys, spread over slots and groups, and incompressible values.
type benchmarkStore struct {
	engine      *Engine
	groups      []*Group
	randomBytes []byte
	key         []byte
	batchCount  int
}

func newBenchmarkStore(b *testing.B, memoryBytes int64, keyCount, valueBytes int) *benchmarkStore {
	s := &benchmarkStore{engine: mustOpenEngine(b, b.TempDir(), Options{MemoryBytes: memoryBytes}), randomBytes: make([]byte, 16<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.randomBytes)
	for id := range base.GroupID(benchmarkGroupCount) {
		s.groups = append(s.groups, mustOpenGroup(b, s.engine, id+1))
	}
	s.write(b, keyCount, valueBytes, s.newInsertGenerator(0))
	requireNoError(b, s.engine.Flush())
	s.waitForCompactions()
	return s
}

// encodeKey returns the key with the given number within its group. The next call overwrites it.
func (s *benchmarkStore) encodeKey(number uint64) []byte {
	hash := number * 0x9e3779b97f4a7c15
	s.key = append(binary.BigEndian.AppendUint16(s.key[:0], uint16(hash>>56)), "\x10bench:account:00"...)
	s.key = binary.BigEndian.AppendUint64(s.key, hash>>8)
	return s.key
}

func (s *benchmarkStore) newInsertGenerator(first uint64) func() uint64 {
	var counts [benchmarkGroupCount]uint64
	return func() uint64 {
		counts[s.batchCount%benchmarkGroupCount]++
		return first + counts[s.batchCount%benchmarkGroupCount]
	}
}

func newUniformGenerator(keyCount int) func() uint64 {
	random := rand.New(rand.NewPCG(1, 2))
	return func() uint64 { return 1 + random.Uint64N(uint64(keyCount/benchmarkGroupCount)) }
}

// newZipfianGenerator draws ranks over all keys with exponent 0.99, and maps the rank to the key
// number within a group. The hottest keys are therefore shared by several ranks.
func newZipfianGenerator(keyCount int) func() uint64 {
	random := rand.New(rand.NewPCG(1, 2))
	scale := math.Pow(float64(keyCount), 0.01) - 1
	samples := make([]uint32, 1<<24)
	for index := range samples {
		samples[index] = 1 + uint32(math.Pow(1+scale*random.Float64(), 100))/benchmarkGroupCount
	}
	var index int
	return func() uint64 { index++; return uint64(samples[index%len(samples)]) }
}

// write commits writeCount writes, and returns the duration of each batch.
func (s *benchmarkStore) write(b *testing.B, writeCount, valueBytes int, nextNumber func() uint64) (durations []time.Duration) {
	unflushedBytes, valueOffset := 0, 0
	for written := 0; written < writeCount; written += benchmarkBatchSize {
		s.batchCount++
		group := s.groups[s.batchCount%benchmarkGroupCount]
		start := time.Now()
		batch := group.NewBatch()
		for range benchmarkBatchSize {
			valueOffset = (valueOffset + valueBytes) % (len(s.randomBytes) - valueBytes)
			batch.Set(s.encodeKey(nextNumber()), s.randomBytes[valueOffset:valueOffset+valueBytes])
		}
		requireNoError(b, batch.Commit(Applied{Index: uint64(s.batchCount), Term: 1}))
		durations = append(durations, time.Since(start))
		unflushedBytes += benchmarkBatchSize * (valueBytes + 32)
		if unflushedBytes >= flushIntervalBytes {
			unflushedBytes = 0
			s.engine.RequestFlush()
		}
	}
	return durations
}

func (s *benchmarkStore) waitForCompactions() {
	for idleCount := 0; idleCount < 3; idleCount++ {
		time.Sleep(10 * time.Millisecond)
		if s.engine.root.Metrics().Compact.NumInProgress > 0 {
			idleCount = 0
		}
	}
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrite reports the CPU time of the whole process per write, including the final flush and
// all compactions. Run it with -benchtime=10000000x; use 30000x for the 100 KB case.
func BenchmarkWrite(b *testing.B) {
	for _, test := range []struct {
		name, distribution   string
		keyCount, valueBytes int
		memoryBytes          int64
	}{
		{"zipfian", "zipfian", benchmarkKeyCount, 200, 0},
		{"uniform", "uniform", benchmarkKeyCount, 200, 0},
		{"insert", "insert", benchmarkKeyCount, 200, 0},
		{"small_values", "zipfian", benchmarkKeyCount, 64, 0},
		{"large_values", "uniform", 10_000, 100_000, 0},
		{"small_memory", "zipfian", 4 * benchmarkKeyCount, 200, 128 << 20},
	} {
		b.Run(test.name, func(b *testing.B) {
			if b.N == 1 {
				return // The trial run would repeat the preload.
			}
			store := newBenchmarkStore(b, test.memoryBytes, test.keyCount, test.valueBytes)
			nextNumber := store.newInsertGenerator(uint64(test.keyCount))
			switch test.distribution {
			case "zipfian":
				nextNumber = newZipfianGenerator(test.keyCount)
			case "uniform":
				nextNumber = newUniformGenerator(test.keyCount)
			}
			startCPUTime := getProcessCPUTime()
			b.ResetTimer()
			durations := store.write(b, b.N, test.valueBytes, nextNumber)
			b.StopTimer()
			requireNoError(b, store.engine.Flush())
			store.waitForCompactions()
			slices.Sort(durations)
			b.ReportMetric(float64(getProcessCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(durations[len(durations)*999/1000].Microseconds()), "p99.9-batch-us")
			b.ReportMetric(float64(durations[len(durations)-1].Microseconds()), "max-batch-us")
		})
	}
}

// BenchmarkRead reads 1,000,000 keys, which do not fit in the caches, after 50,000 unflushed updates.
// Run it with -benchtime=1000000x.
func BenchmarkRead(b *testing.B) {
	store := newBenchmarkStore(b, 256<<20, benchmarkKeyCount, 200)
	zipfian, uniform := newZipfianGenerator(benchmarkKeyCount), newUniformGenerator(benchmarkKeyCount*9/10)
	store.write(b, 50_000, 200, uniform)
	get := func(nextNumber func() uint64, isPresent bool) func(Reader) error {
		return func(reader Reader) error {
			number := min(nextNumber(), 20_000)
			if !isPresent {
				number += 1 << 30
			}
			_, found, err := reader.Get(store.encodeKey(number))
			if err == nil && found != isPresent {
				err = errors.New("wrong result of Get")
			}
			return err
		}
	}
	scan := func(limit int) func(Reader) error {
		return func(reader Reader) error {
			count := 0
			return reader.Scan(store.encodeKey(uniform()), nil, func(_, _ []byte) bool { count++; return count < limit })
		}
	}
	for _, test := range []struct {
		name string
		read func(Reader) error
	}{
		{"get_zipfian", get(zipfian, true)}, {"get_uniform", get(uniform, true)}, {"get_absent", get(uniform, false)},
		{"scan_1", scan(1)}, {"scan_20", scan(20)},
	} {
		b.Run(test.name, func(b *testing.B) {
			startCPUTime := getProcessCPUTime()
			defer func() { b.ReportMetric(float64(getProcessCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op") }()
			for index := 0; b.Loop(); index++ {
				if err := store.groups[index%benchmarkGroupCount].View(test.read); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("pin_48_groups", func(b *testing.B) {
		ids, err := store.engine.ListGroups()
		requireNoError(b, err)
		for b.Loop() {
			pin, err := store.engine.Pin(ids)
			requireNoError(b, err)
			pin.Close()
		}
	})
}
