// Package workload generates load, takes snapshots during it, checks them against the recorded
// history and reports latency by window. Several instances can share one run.
package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// The values of Config.Workload, Config.Distribution and Config.ReadCommand.
const (
	WorkloadSet     = "set"
	WorkloadLedger  = "ledger"
	WorkloadPayment = "payment"

	DistributionZipfian = "zipfian"
	DistributionHotspot = "hotspot"
	DistributionUniform = "uniform"
	DistributionInsert  = "insert"

	ReadGet  = "get"
	ReadMGet = "mget"
	ReadScan = "scan"
)

const (
	maxInstanceCount = 9999
	maxKeyCount      = 1 << 31
	maxValueBytes    = 4 << 20
	maxChainCount    = 1024
	maxGroupSize     = 1000
)

// DefaultKeyPrefix is the default of Config.KeyPrefix.
const DefaultKeyPrefix = "bench:"

// Config describes a run. All instances of a run have the same Config, and rates and counts are
// totals over the instances unless stated otherwise.
type Config struct {
	Workload string `json:"workload"`
	// Rate is the operations per second of the open loop. Zero selects the closed loop. In the payment
	// workload it counts the transfers, and the reads are additional.
	Rate float64 `json:"rate"`
	// Concurrency is the number of outstanding operations per instance in the closed loop.
	Concurrency int `json:"concurrency"`
	// BatchInterval is the least time between two wake-ups of the open loop.
	BatchInterval time.Duration `json:"batch_interval_ns"`
	// Timeout ends the resends of an operation, counted from its intended send time.
	Timeout time.Duration `json:"timeout_ns"`

	Warmup time.Duration `json:"warmup_ns"`
	// QuietDuration is the measured time before the first snapshot.
	QuietDuration time.Duration `json:"quiet_duration_ns"`
	SnapshotCount int           `json:"snapshot_count"`
	// SnapshotInterval is the time from one snapshot's outcome to the next request.
	SnapshotInterval time.Duration `json:"snapshot_interval_ns"`
	// MaxDuration, if positive, ends the measured period even if snapshots remain or one is running.
	MaxDuration time.Duration `json:"max_duration_ns"`
	// RecoveryPointLimit is the most recovery points that are checked. Their cut times must be right
	// to within ClockTolerance, by the clock of instance 0.
	RecoveryPointLimit int           `json:"recovery_point_limit"`
	ClockTolerance     time.Duration `json:"clock_tolerance_ns"`
	// SeriesInterval is the resolution of Report.Series. Zero omits the series.
	SeriesInterval time.Duration `json:"series_interval_ns"`

	KeyPrefix    string  `json:"key_prefix"`
	KeyCount     int     `json:"key_count"`
	Distribution string  `json:"distribution"`
	ZipfExponent float64 `json:"zipf_exponent"`
	// GroupSize, if positive, puts that many consecutive keys of every instance in one slot.
	GroupSize int `json:"group_size"`
	// UsesLocalSlots keeps each instance's keys, except those of its chains, in its own share of the slots.
	UsesLocalSlots bool       `json:"local_slots"`
	ValueSizes     ValueSizes `json:"value_sizes"`
	ShouldPreload  bool       `json:"preload"`
	ReadFraction   float64    `json:"read_fraction"`
	ReadCommand    string     `json:"read_command"`
	// ChainCount is the number of causal chains per instance, in addition to Rate.
	ChainCount int `json:"chain_count"`

	AccountCount   int   `json:"account_count"`
	OpeningBalance int64 `json:"opening_balance"`
	// MerchantFraction is the share of transfers that involve the one merchant account.
	MerchantFraction float64 `json:"merchant_fraction"`
	// ShouldSplitTransfers sends debit and credit as two writes, which the checker must detect.
	ShouldSplitTransfers bool          `json:"split_transfers"`
	Payment              PaymentConfig `json:"payment"`

	InstanceCount int `json:"instance_count"`
}

// NewConfig returns the default configuration.
func NewConfig() Config {
	return Config{
		Workload: WorkloadSet, Rate: 10_000, Concurrency: 4096, Timeout: 10 * time.Second, ClockTolerance: 250 * time.Millisecond,
		Warmup: 2 * time.Second, QuietDuration: 10 * time.Second, SnapshotInterval: 1200 * time.Millisecond,
		KeyPrefix: DefaultKeyPrefix, KeyCount: 1_000_000, Distribution: DistributionZipfian, ZipfExponent: 0.99,
		ValueSizes: ValueSizes{{Bytes: 200, Weight: 1}}, ReadCommand: ReadGet, ChainCount: 1,
		AccountCount: 10_000, OpeningBalance: 10_000, MerchantFraction: 0.5, InstanceCount: 1,
		Payment: PaymentConfig{HotFraction: 0.1, HotRate: 5000, ExpiringFraction: 0.1, JournalTimeToLive: 20 * time.Second},
	}
}

// Validate returns an error that names every invalid field.
func (c Config) Validate() error {
	var errs []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	requireChoice := func(name, value string, choices ...string) {
		require(slices.Contains(choices, value), "%s is %q, expected one of %s", name, value, strings.Join(choices, ", "))
	}
	requireChoice("workload", c.Workload, WorkloadSet, WorkloadLedger, WorkloadPayment)
	requireChoice("distribution", c.Distribution, DistributionZipfian, DistributionHotspot, DistributionUniform, DistributionInsert)
	requireChoice("read command", c.ReadCommand, ReadGet, ReadMGet, ReadScan)
	require(c.InstanceCount >= 1 && c.InstanceCount <= maxInstanceCount, "instance count %d is not between 1 and %d", c.InstanceCount, maxInstanceCount)
	require(c.Rate >= 0 && c.Concurrency > 0, "rate %v and concurrency %d must be positive", c.Rate, c.Concurrency)
	require(c.QuietDuration > 0 && c.Timeout > 0, "duration %v and timeout %v must be positive", c.QuietDuration, c.Timeout)
	require(min(c.Warmup, c.SnapshotInterval, c.BatchInterval) >= 0 && c.SnapshotCount >= 0, "warm-up, intervals and snapshot count must not be negative")
	require(c.MaxDuration == 0 || c.MaxDuration >= c.QuietDuration, "maximum duration %v is less than the duration %v", c.MaxDuration, c.QuietDuration)
	require(c.RecoveryPointLimit >= 0 && c.ClockTolerance >= 0, "recovery point limit %d and clock tolerance %v must not be negative", c.RecoveryPointLimit, c.ClockTolerance)
	require(c.SeriesInterval == 0 || c.SeriesInterval >= time.Millisecond, "series interval %v is less than 1 ms", c.SeriesInterval)
	require(c.KeyCount >= c.InstanceCount && c.KeyCount <= maxKeyCount, "key count %d is not between the instance count and %d", c.KeyCount, maxKeyCount)
	require(c.KeyPrefix != "" && !strings.ContainsAny(c.KeyPrefix, "{}"), "key prefix %q must not be empty or contain braces", c.KeyPrefix)
	require(c.ZipfExponent > 0 && c.ZipfExponent < 1, "zipf exponent %v is not between 0 and 1, exclusive", c.ZipfExponent)
	require(c.GroupSize >= 0 && c.GroupSize <= maxGroupSize, "group size %d is not between 0 and %d", c.GroupSize, maxGroupSize)
	require(c.ReadCommand != ReadMGet || c.GroupSize > 0, "read command mget needs a group size, because its keys must share a slot")
	require(c.ReadFraction >= 0 && c.ReadFraction <= 1, "read fraction %v is not between 0 and 1", c.ReadFraction)
	require(c.MerchantFraction >= 0 && c.MerchantFraction <= 1, "merchant fraction %v is not between 0 and 1", c.MerchantFraction)
	require(c.ChainCount >= 0 && c.ChainCount <= maxChainCount, "chain count %d is not between 0 and %d", c.ChainCount, maxChainCount)
	require(c.Workload != WorkloadLedger || c.AccountCount >= 3*c.InstanceCount && c.AccountCount <= maxKeyCount,
		"account count %d is not between 3 per instance and %d", c.AccountCount, maxKeyCount)
	require(c.OpeningBalance >= 0 && c.OpeningBalance <= 1<<31, "opening balance %d is not between 0 and %d", c.OpeningBalance, 1<<31)
	require(c.Workload == WorkloadSet || !c.UsesLocalSlots, "the %s workload cannot use local slots", c.Workload)
	if payment := c.Payment; c.Workload == WorkloadPayment {
		require(c.AccountCount >= 2*accountsPerCustomer*c.InstanceCount && c.AccountCount <= maxKeyCount,
			"account count %d is not between %d per instance and %d", c.AccountCount, 2*accountsPerCustomer, maxKeyCount)
		require(c.ReadFraction < 1, "read fraction is %v, but the payment workload needs transfers", c.ReadFraction)
		require(payment.HotFraction >= 0 && payment.HotFraction <= 1, "hot fraction %v is not between 0 and 1", payment.HotFraction)
		require(payment.HotRate >= 0, "hot rate %v is negative", payment.HotRate)
		require(payment.HotBalance >= 0 && payment.HotBalance <= 1<<60, "hot balance %d is not between 0 and %d", payment.HotBalance, 1<<60)
		require(payment.ShardsPerTransfer >= 0 && payment.ShardsPerTransfer <= len(shardCountShares),
			"shards per transfer %d is not between 0 and %d", payment.ShardsPerTransfer, len(shardCountShares))
		require(payment.ExpiringFraction >= 0 && payment.ExpiringFraction <= 0.5, "expiring fraction %v is not between 0 and 0.5", payment.ExpiringFraction)
		require(payment.JournalTimeToLive >= time.Second, "journal time to live %v is less than 1 s", payment.JournalTimeToLive)
	}
	require(len(c.ValueSizes) > 0, "no value size is given")
	duration := c.Warmup + c.QuietDuration + time.Duration(c.SnapshotCount)*c.SnapshotInterval
	require(c.getOperationRate()*duration.Seconds() <= history.MaxOperationCount*float64(c.InstanceCount),
		"%v operations/s for %v exceed the history limit of %d operations per instance", c.getOperationRate(), duration, history.MaxOperationCount)
	return errors.Join(errs...)
}

// getOperationRate returns the reads and writes per second of the open loop, over all instances.
func (c Config) getOperationRate() float64 {
	if c.Workload == WorkloadPayment && c.ReadFraction < 1 {
		return c.Rate / (1 - c.ReadFraction)
	}
	return c.Rate
}

// ValueSize is one value length and its relative frequency.
type ValueSize struct {
	Bytes  int `json:"bytes"`
	Weight int `json:"weight"`
}

// ValueSizes is a mix of value lengths. As a flag it reads "200" or "64:90,4096:10".
type ValueSizes []ValueSize

// Set parses text.
func (s *ValueSizes) Set(text string) error {
	*s = nil
	for element := range strings.SplitSeq(text, ",") {
		bytesText, weightText, hasWeight := strings.Cut(strings.TrimSpace(element), ":")
		if !hasWeight {
			weightText = "1"
		}
		byteCount, _ := strconv.Atoi(bytesText)
		weight, _ := strconv.Atoi(weightText)
		if byteCount < minValueBytes || byteCount > maxValueBytes || weight < 1 || weight > 1<<30 {
			return fmt.Errorf("%q is not BYTES or BYTES:WEIGHT with %d to %d bytes and a positive weight", element, minValueBytes, maxValueBytes)
		}
		*s = append(*s, ValueSize{byteCount, weight})
	}
	return nil
}

func (s *ValueSizes) String() string {
	var elements []string
	for _, size := range *s {
		elements = append(elements, fmt.Sprintf("%d:%d", size.Bytes, size.Weight))
	}
	return strings.TrimSuffix(strings.Join(elements, ","), ":1")
}

// Type names the flag's argument in help texts.
func (*ValueSizes) Type() string { return "sizes" }

// Target is the system under load.
type Target struct {
	// Send has the contract of clusterclient.Client.Send.
	Send func(*clusterclient.Batch, *clusterclient.Request)
	// ReadServerCPU returns the CPU seconds used so far by each server. It may be nil.
	ReadServerCPU func(context.Context) (map[string]float64, error)
	// TakeSnapshot blocks until a snapshot is COMPLETE or FAILED. Only the first instance calls it.
	// With an error, it returns the attempts that it has seen.
	TakeSnapshot func(context.Context) (Snapshot, error)
	// OpenSnapshot returns a reader of a COMPLETE snapshot. If it is nil, snapshots are not checked.
	OpenSnapshot func(ctx context.Context, id string) (ScanFunc, error)
	// OpenSharedSnapshot, if not nil, replaces OpenSnapshot in a run with several instances. scan sends its
	// queries to delegate, and answer serves those of all instances.
	OpenSharedSnapshot func(ctx context.Context, id string, delegate contents.QueryFunc) (scan ScanFunc, answer contents.QueryFunc, err error)
	// ListRecoveryPoints returns the points in a period, oldest first, for OpenSnapshot. It may be nil.
	ListRecoveryPoints func(ctx context.Context, from, to time.Time) ([]RecoveryPoint, error)
	// ReadCoveredTime returns the time up to which the repository has all writes, or zero. It may be nil.
	ReadCoveredTime func(context.Context) (time.Time, error)
}

// ScanFunc visits the keys in the slots [start, end) of a snapshot. It is safe for concurrent use.
type ScanFunc func(ctx context.Context, start, end base.Slot, visit func(key, value []byte)) error

// Snapshot is the outcome of a snapshot request.
type Snapshot struct {
	ID            string
	IsComplete    bool
	MaxHoldMillis float64
	UploadedBytes int64
	Attempts      []Attempt
	// Error says why the request has no outcome. The runner sets it.
	Error string
}

// Attempt is one attempt of a snapshot request. Its times are by its coordinator's clock, and
// zero for phases that it did not reach.
type Attempt struct {
	Coordinator                                     base.NodeID
	FailureReason                                   string
	StartTime, BarrierTime, CutTime, CompletionTime time.Time
}
