package kv

import (
	"math"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// LoadMeter turns the counters of local shards into rates. The zero value is ready to use.
type LoadMeter struct {
	mutex   sync.Mutex
	samples map[base.ShardID]loadSample
}

type loadSample struct {
	time                  time.Time
	readCount, writeCount int64
}

// MeasureLoad returns the read requests and the written keys per second of group since the last
// call for its shard, or zeros at the first call.
func (m *LoadMeter) MeasureLoad(service *Service, group base.GroupID) (readsPerSecond, writesPerSecond int64) {
	local := service.getShard(group)
	if local == nil {
		return 0, 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.samples == nil {
		m.samples = map[base.ShardID]loadSample{}
	}
	previous, current := m.samples[group.Shard()], loadSample{time.Now(), local.readCount.Load(), local.values.writeCount.Load()}
	m.samples[group.Shard()] = current
	seconds := max(current.time.Sub(previous.time), time.Millisecond).Seconds()
	// A replica that was replaced counts from zero again.
	computeRate := func(count int64) int64 { return int64(math.Round(float64(max(count, 0)) / seconds)) }
	return computeRate(current.readCount - previous.readCount), computeRate(current.writeCount - previous.writeCount)
}
