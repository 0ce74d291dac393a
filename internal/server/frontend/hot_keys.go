package frontend

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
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

// RequestRates counts keys. A guard of a TXN is a read.
type RequestRates struct {
	ReadsPerSecond       float64 `json:"reads_per_second"`
	WritesPerSecond      float64 `json:"writes_per_second"`
	ScannedKeysPerSecond float64 `json:"scanned_keys_per_second,omitempty"`
}

func (r *RequestRates) add(other RequestRates, factor float64) {
	r.ReadsPerSecond += factor * other.ReadsPerSecond
	r.WritesPerSecond += factor * other.WritesPerSecond
	r.ScannedKeysPerSecond += factor * other.ScannedKeysPerSecond
}

func (r *RequestRates) computeScore() float64 {
	return r.ReadsPerSecond + r.WritesPerSecond + health.ScannedKeyCost*r.ScannedKeysPerSecond
}

// KeyLoad is the recent rate of commands on one key, or of scans with one pattern. Each scan is also one read.
type KeyLoad struct {
	// Key is truncated to 128 bytes, and escaped as in a Go string literal.
	Key string `json:"key"`
	// Shard is 0 for a pattern without a hash tag.
	Shard base.ShardID `json:"shard"`
	RequestRates
}

// UserLoad is the recent rate of the commands of one user, refused ones included.
type UserLoad struct {
	User              string  `json:"user"`
	CommandsPerSecond float64 `json:"commands_per_second"`
	RequestRates
}

// loadCounts holds the estimated totals since startTime, which are not yet divided by a duration.
type loadCounts struct {
	startTime time.Time
	byKey     map[string]*keyCounts
	byUser    map[string]*UserLoad
}

// allSlots is the slot of a pattern without a hash tag.
const allSlots = base.Slot(base.SlotCount)

type keyCounts struct {
	slot base.Slot
	RequestRates
}

// loadSampler estimates the load of the most used keys and of each user. Each interval starts by counting
// every call and then samples ever fewer, so its cost grows with the logarithm of the load.
type loadSampler struct {
	// samplingMask is one less than the inverse of the sampling probability, which is a power of two.
	samplingMask atomic.Uint64
	// endNanos is the Unix time at which the current interval ends.
	endNanos atomic.Int64

	mutex             sync.Mutex
	previous, current loadCounts
	sampleCount       int
	// user and weight describe the sample that is being added.
	user   *UserLoad
	weight float64
}

// sampleCommand counts a command of user, with the keys that it names.
func (s *loadSampler) sampleCommand(call *call, user string) {
	s.addSample(call.arrivalTime, user, s.samplingMask.Load(), func() {
		s.user.CommandsPerSecond += s.weight
		if call.kind == callLocal { // It is invalid, redirected or has no key.
			return
		}
		for _, operations := range [][]kv.Operation{call.request.Operations, call.transaction.Steps} {
			for index := range operations {
				counts := RequestRates{ReadsPerSecond: 1}
				if code := operations[index].Code; code.IsWrite() && !code.IsGuard() {
					counts = RequestRates{WritesPerSecond: 1}
				}
				operations[index].VisitKeys(func(key []byte) { s.countKey(key, base.ComputeSlot(key), counts) })
			}
		}
	})
}

// sampleScan counts a page of keyCount keys. A long page is sampled more often, so that a few scans show beside many writes.
func (s *loadSampler) sampleScan(now time.Time, user string, pattern []byte, isPrefix bool, keyCount int) {
	mask := s.samplingMask.Load() >> bits.Len(uint(keyCount/2))
	s.addSample(now, user, mask, func() {
		prefix := pattern
		if isPrefix || len(pattern) == 0 {
			pattern = slices.Concat(prefix, []byte("*"))
		} else {
			prefix = kv.FindLiteralPrefix(pattern)
		}
		slot, hasTag := kv.FindPrefixSlot(prefix)
		if !hasTag {
			slot = allSlots
		}
		s.countKey(pattern, slot, RequestRates{ReadsPerSecond: 1, ScannedKeysPerSecond: float64(keyCount)})
	})
}

// addSample calls count, under the mutex, with the probability 1/(mask+1).
func (s *loadSampler) addSample(now time.Time, user string, mask uint64, count func()) {
	if rand.Uint64()&mask != 0 && now.UnixNano() < s.endNanos.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rotateCounts(now) {
		mask = 0
	}
	if s.current.byUser[user] == nil {
		s.current.byUser[user] = &UserLoad{User: user}
	}
	s.user, s.weight = s.current.byUser[user], float64(mask+1)
	minSampleCount := s.sampleCount + 1
	count()
	s.sampleCount = max(s.sampleCount, minSampleCount)
	if s.sampleCount >= samplesPerHalving {
		s.sampleCount = 0
		s.samplingMask.Store(2*s.samplingMask.Load() + 1)
	}
}

func (s *loadSampler) countKey(key []byte, slot base.Slot, added RequestRates) {
	s.user.add(added, s.weight)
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
		counts = &keyCounts{slot: slot}
		s.current.byKey[string(name)] = counts
	}
	counts.add(added, s.weight)
}

// rotateCounts starts a new interval if the current one has ended.
func (s *loadSampler) rotateCounts(now time.Time) (isRotated bool) {
	age := now.Sub(s.current.startTime)
	if age >= loadInterval {
		s.previous, s.current = s.current, loadCounts{startTime: now, byKey: map[string]*keyCounts{}, byUser: map[string]*UserLoad{}}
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

// visitIntervals calls visit, under the mutex, for the last two intervals, which together last seconds.
func (s *loadSampler) visitIntervals(visit func(interval loadCounts, seconds float64)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.rotateCounts(now)
	for _, interval := range []loadCounts{s.previous, s.current} {
		visit(interval, now.Sub(s.previous.startTime).Seconds())
	}
}

func (s *loadSampler) getCommandRate() (rate float64) {
	s.visitIntervals(func(interval loadCounts, seconds float64) {
		for _, counts := range interval.byUser {
			rate += counts.CommandsPerSecond / seconds
		}
	})
	return rate
}

// listLoad returns the count busiest keys and users of the last one or two intervals.
func (s *loadSampler) listLoad(count, shardCount int) ClientLoad {
	var load ClientLoad
	s.visitIntervals(func(interval loadCounts, seconds float64) {
		for key, counts := range interval.byKey {
			rates := KeyLoad{Key: key}
			if counts.slot != allSlots {
				rates.Shard = base.FindShard(counts.slot, shardCount)
			}
			rates.add(counts.RequestRates, 1/seconds)
			load.Keys = append(load.Keys, rates)
		}
		for user, counts := range interval.byUser {
			rates := UserLoad{User: user, CommandsPerSecond: counts.CommandsPerSecond / seconds}
			rates.add(counts.RequestRates, 1/seconds)
			load.Users = append(load.Users, rates)
		}
	})
	load = mergeClientLoads([]ClientLoad{load}, count)
	for index, rates := range load.Keys {
		quoted := strconv.Quote(rates.Key)
		load.Keys[index].Key = quoted[1 : len(quoted)-1]
	}
	return load
}

// ClientLoad lists keys and users in descending order of load.
type ClientLoad struct {
	Keys  []KeyLoad  `json:"keys"`
	Users []UserLoad `json:"users"`
}

// mergeClientLoads adds up the rates of each key and user, and keeps the count highest of both.
func mergeClientLoads(loads []ClientLoad, count int) ClientLoad {
	keys, users := map[string]KeyLoad{}, map[string]UserLoad{}
	for _, load := range loads {
		for _, rates := range load.Keys {
			rates.add(keys[rates.Key].RequestRates, 1)
			keys[rates.Key] = rates
		}
		for _, rates := range load.Users {
			rates.add(users[rates.User].RequestRates, 1)
			rates.CommandsPerSecond += users[rates.User].CommandsPerSecond
			users[rates.User] = rates
		}
	}
	return ClientLoad{
		Keys:  health.SelectBusiest(maps.Values(keys), count, func(rates KeyLoad) float64 { return rates.computeScore() }),
		Users: health.SelectBusiest(maps.Values(users), count, func(rates UserLoad) float64 { return max(rates.computeScore(), rates.CommandsPerSecond) }),
	}
}
