package frontend

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// loadInterval is the time after which a loadSampler starts new counts.
	loadInterval = 5 * time.Second
	// samplesPerHalving is the number of sampled keys after which the sampling probability is halved.
	samplesPerHalving = 512
	// maxSampledKeyBytes is the length to which sampled keys are truncated.
	maxSampledKeyBytes = 128
	// maxSampledKeyCount bounds the distinct keys of one interval.
	maxSampledKeyCount = 8192
)

// KeyLoad is the recent rate of commands on one key.
type KeyLoad struct {
	// Key is truncated to 128 bytes, and escaped as in a Go string literal.
	Key             string       `json:"key"`
	Shard           base.ShardID `json:"shard"`
	ReadsPerSecond  float64      `json:"reads_per_second"`
	WritesPerSecond float64      `json:"writes_per_second"`
}

// loadCounts holds the estimated numbers of commands since startTime.
type loadCounts struct {
	startTime time.Time
	byKey     map[string]*keyCounts
}

type keyCounts struct {
	slot                  base.Slot
	readCount, writeCount uint64
}

// loadSampler estimates the load of the most used keys. Each interval starts by counting every
// call and then samples ever fewer, so its cost grows with the logarithm of the load.
type loadSampler struct {
	// samplingMask is one less than the inverse of the sampling probability, which is a power of two.
	samplingMask atomic.Uint64
	// endNanos is the Unix time at which the current interval ends.
	endNanos atomic.Int64

	mutex             sync.Mutex
	previous, current loadCounts
	sampleCount       int
}

func (s *loadSampler) sampleCall(call *call) {
	mask := s.samplingMask.Load()
	if rand.Uint64()&mask != 0 && call.arrivalTime.UnixNano() < s.endNanos.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rotateCounts(call.arrivalTime) {
		mask = 0
	}
	for _, operations := range [][]kv.Operation{call.request.Operations, call.transaction.Steps} {
		for index := range operations {
			code := operations[index].Code
			operations[index].VisitKeys(func(key []byte) { s.countKey(key, code.IsWrite() && !code.IsGuard(), mask+1) })
		}
	}
	if s.sampleCount >= samplesPerHalving {
		s.sampleCount = 0
		s.samplingMask.Store(2*s.samplingMask.Load() + 1)
	}
}

func (s *loadSampler) countKey(key []byte, isWrite bool, weight uint64) {
	s.sampleCount++
	if s.sampleCount > maxSampledKeyCount { // One call has that many keys.
		return
	}
	name := key[:min(len(key), maxSampledKeyBytes)]
	counts := s.current.byKey[string(name)]
	if counts == nil {
		if len(s.current.byKey) >= maxSampledKeyCount {
			return
		}
		counts = &keyCounts{slot: base.ComputeSlot(key)}
		s.current.byKey[string(name)] = counts
	}
	if isWrite {
		counts.writeCount += weight
	} else {
		counts.readCount += weight
	}
}

// rotateCounts starts a new interval if the current one has ended.
func (s *loadSampler) rotateCounts(now time.Time) (isRotated bool) {
	age := now.Sub(s.current.startTime)
	if age >= loadInterval {
		s.previous, s.current = s.current, loadCounts{startTime: now, byKey: map[string]*keyCounts{}}
		if age >= 2*loadInterval {
			s.previous = loadCounts{startTime: now.Add(-loadInterval)}
		}
		s.sampleCount = 0
		s.samplingMask.Store(0)
	}
	// This is repeated for each sample, so that a step of the wall clock has no lasting effect.
	s.endNanos.Store(now.UnixNano() + int64(loadInterval-now.Sub(s.current.startTime)))
	return age >= loadInterval
}

// listHotKeys returns the count keys with the most commands in the last one or two intervals.
func (s *loadSampler) listHotKeys(count, shardCount int) []KeyLoad {
	s.mutex.Lock()
	now := time.Now()
	s.rotateCounts(now)
	seconds := now.Sub(s.previous.startTime).Seconds()
	var loads []KeyLoad
	for _, interval := range []loadCounts{s.previous, s.current} {
		for key, counts := range interval.byKey {
			loads = append(loads, KeyLoad{key, base.FindShard(counts.slot, shardCount), float64(counts.readCount) / seconds, float64(counts.writeCount) / seconds})
		}
	}
	s.mutex.Unlock()
	loads = mergeKeyLoads(loads, count)
	for index, load := range loads {
		quoted := strconv.Quote(load.Key)
		loads[index].Key = quoted[1 : len(quoted)-1]
	}
	return loads
}

// mergeKeyLoads adds up the loads of each key, and returns the count highest in descending order.
func mergeKeyLoads(loads []KeyLoad, count int) []KeyLoad {
	sums := map[string]KeyLoad{}
	for _, load := range loads {
		sum := sums[load.Key]
		load.ReadsPerSecond += sum.ReadsPerSecond
		load.WritesPerSecond += sum.WritesPerSecond
		sums[load.Key] = load
	}
	sorted := slices.SortedFunc(maps.Values(sums), func(left, right KeyLoad) int {
		return cmp.Compare(right.ReadsPerSecond+right.WritesPerSecond, left.ReadsPerSecond+left.WritesPerSecond)
	})
	return sorted[:min(len(sorted), max(count, 0))]
}
