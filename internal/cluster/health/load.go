package health

import (
	"math"
	"runtime"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

const (
	// loadSampleInterval is the shortest time over which a rate is measured. Reports can be
	// milliseconds apart, and one applied batch would then look like a spike.
	loadSampleInterval = time.Second / 2
	// loadTimeConstant is that of the moving averages of the rates.
	loadTimeConstant = 2 * time.Second
	// A node reports a change of its CPU use by both significantCPUShare and significantCPUCores without waiting
	// for its periodic report, but at most once in loadReportInterval.
	significantCPUShare, significantCPUCores = 0.15, 0.05
	loadReportInterval                       = 2 * time.Second
)

// The CPU time of each kind of work, in reads.
const (
	replicaWriteCost = 2
	leaderWriteCost  = 2.5
	ScannedKeyCost   = 0.1
)

// ShardLoad is the recent request rate of one shard, or the sum over several.
type ShardLoad struct {
	ReadsPerSecond       int64 `json:"reads_per_second"`
	WritesPerSecond      int64 `json:"writes_per_second"`
	ScannedKeysPerSecond int64 `json:"scanned_keys_per_second,omitempty"`
}

// SumRates returns the reads and writes a second.
func (l ShardLoad) SumRates() int64 { return l.ReadsPerSecond + l.WritesPerSecond }

// EstimateCost returns the work that the requests cause.
func (l ShardLoad) EstimateCost() placement.ShardCost {
	writeRate := float64(l.WritesPerSecond)
	return placement.ShardCost{
		Replica: replicaWriteCost * writeRate,
		Leader:  leaderWriteCost*writeRate + float64(l.ReadsPerSecond) + ScannedKeyCost*float64(l.ScannedKeysPerSecond),
	}
}

// Add adds the rates of other.
func (l *ShardLoad) Add(other ShardLoad) {
	l.ReadsPerSecond += other.ReadsPerSecond
	l.WritesPerSecond += other.WritesPerSecond
	l.ScannedKeysPerSecond += other.ScannedKeysPerSecond
}

// LoadSource reads the counters of this node. A nil function measures nothing.
type LoadSource struct {
	// GetRequestCounts returns the totals of the local replica of group.
	GetRequestCounts func(group base.GroupID) (readCount, writeCount, scannedKeyCount int64)
	GetCPUTime       func() time.Duration
	IsSaturated      func() bool
}

// SetLoadSource must precede Start.
func (r *Reporter) SetLoadSource(source LoadSource) { r.loads.LoadSource = source }

// movingRate is the exponential moving average of the growth of a counter.
type movingRate struct {
	count     int64
	perSecond float64
}

func (r *movingRate) update(count int64, elapsed time.Duration) {
	rate := float64(max(count-r.count, 0)) / elapsed.Seconds() // A replica that was replaced counts from zero again.
	r.count = count
	r.perSecond += (rate - r.perSecond) * -math.Expm1(-elapsed.Seconds()/loadTimeConstant.Seconds())
}

func (r *movingRate) round() int64 { return int64(math.Round(r.perSecond)) }

type shardRates struct{ reads, writes, scannedKeys movingRate }

// loadSampler turns the counters into rates. It follows every replica, so that a new leader knows the write rate at once.
type loadSampler struct {
	LoadSource
	sampleTime time.Time
	shards     map[base.GroupID]shardRates
	cpuMillis  movingRate
	usage      placement.NodeUsage
}

func (s *loadSampler) sampleCounters(replicas []multiraft.ReplicaStatus, now time.Time) {
	// The first call has a huge elapsed time, so it only records the counts.
	elapsed := now.Sub(s.sampleTime)
	if s.GetRequestCounts == nil || elapsed < loadSampleInterval {
		return
	}
	previous := s.shards
	s.sampleTime, s.shards = now, make(map[base.GroupID]shardRates, len(replicas))
	for _, replica := range replicas {
		if replica.Group == base.SystemGroup {
			continue
		}
		rates := previous[replica.Group]
		readCount, writeCount, scannedKeyCount := s.GetRequestCounts(replica.Group)
		rates.reads.update(readCount, elapsed)
		rates.writes.update(writeCount, elapsed)
		rates.scannedKeys.update(scannedKeyCount, elapsed)
		s.shards[replica.Group] = rates
	}
	if s.GetCPUTime != nil {
		s.cpuMillis.update(s.GetCPUTime().Milliseconds(), elapsed)
		s.usage.CPUCores, s.usage.CoreCount = float64(s.cpuMillis.round())/1000, runtime.GOMAXPROCS(0)
	}
	s.usage.IsSaturated = s.IsSaturated != nil && s.IsSaturated()
}

func (s *loadSampler) getShardLoad(group base.GroupID) ShardLoad {
	rates := s.shards[group]
	return ShardLoad{rates.reads.round(), rates.writes.round(), rates.scannedKeys.round()}
}

// differsFrom reports whether the coordinator would decide differently with the current usage than with reported.
func (s *loadSampler) differsFrom(reported placement.NodeUsage) bool {
	cpuChange := math.Abs(s.usage.CPUCores - reported.CPUCores)
	return s.usage.IsSaturated != reported.IsSaturated || cpuChange > max(significantCPUShare*reported.CPUCores, significantCPUCores)
}

// GetLoad returns the input of a placement.LoadBalancer.
func (o Observations) GetLoad() placement.Load {
	load := placement.Load{Shards: make([]placement.ShardCost, len(o.ShardUsage)), Nodes: o.NodeUsage, SlowNodes: o.SlowNodes}
	for id, usage := range o.ShardUsage {
		load.Shards[id] = usage.EstimateCost()
	}
	return load
}
