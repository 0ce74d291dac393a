package workload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/history"
)

const (
	// startDelay gives every instance time to learn when the load starts.
	startDelay = 100 * time.Millisecond
	// cooldown is unmeasured load at the end, so that the last measured writes do not meet an idle
	// system. Valkey's replicas, for one, then take up to 1 s to acknowledge.
	cooldown = 200 * time.Millisecond
)

var errHistoryFull = fmt.Errorf("the history reached its limit of %d operations; shorten the run or use more instances", history.MaxOperationCount)

// runner is one instance's part of a run.
type runner struct {
	ctx            context.Context
	cancel         context.CancelCauseFunc
	config         Config
	target         Target
	group          *group
	cuts           *cutReader
	saveReport     func(*Report) error
	reportProgress func(format string, arguments ...any)

	runID    uint32
	keyspace *Keyspace
	ledgers  []*Ledger // by instance; empty in the set workload
	ledger   *Ledger   // this instance's, or nil
	log      *history.Log

	stopTime     atomic.Int64
	retryCount   atomic.Int64
	readKeyCount atomic.Int64
	lastError    atomic.Pointer[string]

	mutex       sync.Mutex
	checkResult history.CheckResult // of reads and of the live ledger
}

// timeline is what happened during the measured period.
type timeline struct {
	start, quietEnd, end time.Duration
	snapshots            []snapshotRecord
	points               []pointRecord
	backupLag            Latency // on the hub
	readKeyCount         int64
	serverCPUSeconds     float64 // on the hub
	// errors has the failures that left a part of the run undone, on the hub.
	errors []string
}

// snapshotRecord is a snapshot with this instance's times that enclose its request and its outcome.
type snapshotRecord struct {
	Snapshot
	requestTime, responseTime time.Duration
}

// Run performs one instance's part of a run, and returns the merged report of all instances.
// Violations, FAILED snapshots and unanswered requests are in the report; an error means that the run did not finish.
// reportProgress is called concurrently.
func Run(ctx context.Context, config Config, instance Instance, target Target, reportProgress func(format string, arguments ...any)) (*Report, error) {
	if err := errors.Join(config.Validate(), instance.Validate(config.InstanceCount)); err != nil {
		return nil, err
	}
	r := &runner{config: config, target: target, saveReport: instance.SaveReport, reportProgress: reportProgress, log: new(history.Log)}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	report, err := r.run(instance)
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	}
	return report, err
}

func (r *runner) run(instance Instance) (report *Report, err error) {
	r.group, err = joinGroup(r.ctx, r.cancel, instance, r.config.InstanceCount)
	if err != nil {
		return nil, err
	}
	r.cuts = newCutReader(r.group, r.target)
	if err := r.agreeOnRun(); err != nil {
		return nil, err
	}
	if err := r.loadInitialData(); err != nil {
		return nil, err
	}
	measured, err := r.measure()
	if err != nil {
		return nil, err
	}
	return r.buildReport(measured)
}

// agreeOnRun distributes the run id, and checks that all instances have the same configuration.
func (r *runner) agreeOnRun() error {
	encodedConfig, err := json.Marshal(r.config)
	if err != nil {
		return err
	}
	type announcement struct {
		RunID  uint32
		Config string
	}
	announced, err := broadcast(r.group, announcement{rand.Uint32(), string(encodedConfig)})
	if err != nil {
		return err
	}
	if announced.Config != string(encodedConfig) {
		return fmt.Errorf("instance %d has the settings %s, but instance 0 has %s", r.group.index, encodedConfig, announced.Config)
	}
	r.runID = announced.RunID
	r.keyspace = NewKeyspace(r.config, r.runID, r.group.index)
	if r.config.Workload != WorkloadSet {
		for index := range r.group.size {
			r.ledgers = append(r.ledgers, &Ledger{
				KeyPrefix:        r.config.KeyPrefix,
				Ledger:           history.Ledger{AccountCount: r.config.AccountCount / r.group.size, OpeningBalance: r.config.OpeningBalance},
				Name:             fmt.Sprintf("%08x-%d", r.runID, index),
				Seed:             uint64(r.runID)<<32 | uint64(index),
				MerchantFraction: r.config.MerchantFraction,
			})
			if r.config.Workload == WorkloadPayment {
				r.ledgers[index].payment = newPaymentMix(r.config, index, r.ledgers[0].Name)
			}
		}
		r.ledger = r.ledgers[r.group.index]
	}
	return nil
}

func (r *runner) loadInitialData() error {
	if r.config.ShouldPreload {
		if err := r.runSetupSteps("preload", int(r.keyspace.keyCount), func(t *task, key int) { t.prepareSet(uint32(key)) }); err != nil {
			return err
		}
	}
	if r.ledger == nil {
		return nil
	}
	return r.runSetupSteps("open accounts", r.ledger.countOwnAccounts(), func(t *task, account int) {
		t.prepareCommand(r.ledger.GetOpenCommand(uint32(account))...)
	})
}

// measure runs the load through the warm-up, the quiet period and the snapshots.
func (r *runner) measure() (measured timeline, err error) {
	if err := r.group.synchronize(); err != nil {
		return measured, err
	}
	loadStart, err := broadcast(r.group, r.getTime()+startDelay)
	if err != nil {
		return measured, err
	}
	measured.start = loadStart + r.config.Warmup
	measured.quietEnd = measured.start + r.config.QuietDuration
	r.sleepUntil(loadStart, "starting")
	waitForLoad := r.startLoad(loadStart)
	var sampler sync.WaitGroup
	var backupLag Latency
	defer func() {
		if err != nil || r.ctx.Err() != nil {
			r.stopTime.Store(0)
		}
		waitForLoad()
		sampler.Wait()
		measured.backupLag = backupLag
	}()
	context.AfterFunc(r.ctx, func() { r.stopTime.Store(0) })

	r.sleepUntil(measured.start, "warm-up")
	sampler.Go(func() { backupLag = r.sampleBackupLag() })
	initialReadKeyCount, initialCPU := r.readKeyCount.Load(), r.readServerCPU()
	r.sleepUntil(measured.quietEnd, "load without snapshots")
	measured.end = measured.quietEnd
	if err := r.takeSnapshots(&measured); err != nil {
		return measured, err
	}
	r.sleepUntil(measured.end, "finishing")
	r.stopTime.Store(int64(measured.end + cooldown))
	measured.readKeyCount = r.readKeyCount.Load() - initialReadKeyCount
	measured.serverCPUSeconds = subtractServerCPU(r.readServerCPU(), initialCPU)
	return measured, r.ctx.Err()
}

// takeSnapshots extends measured by each snapshot. It stops at the first request without an outcome.
func (r *runner) takeSnapshots(measured *timeline) error {
	ctx := r.ctx
	if r.config.MaxDuration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, r.group.start.Add(measured.start+r.config.MaxDuration), fmt.Errorf("the maximum duration of %v has passed", r.config.MaxDuration))
		defer cancel()
	}
	for index := range r.config.SnapshotCount {
		// The first barrier window must not reach into the quiet period.
		delay := barrierWindowRadius
		if index > 0 {
			delay = r.config.SnapshotInterval
		}
		description := fmt.Sprintf("snapshot %d of %d", index+1, r.config.SnapshotCount)
		r.sleepUntil(r.getTime()+delay, description)
		record, err := r.takeSnapshot(ctx)
		if err != nil {
			return err
		}
		measured.end = record.responseTime + 2*barrierWindowRadius
		if record.Error == "" || len(record.Attempts) > 0 {
			measured.snapshots = append(measured.snapshots, record)
		}
		if record.Error != "" {
			measured.errors = append(measured.errors, "take "+description+": "+record.Error)
			break
		}
	}
	return nil
}

// takeSnapshot orders the request and the outcome against every instance's history by messages.
func (r *runner) takeSnapshot(ctx context.Context) (record snapshotRecord, err error) {
	record.requestTime = r.getTime()
	if err := errors.Join(r.ctx.Err(), r.group.synchronize()); err != nil {
		return record, err
	}
	if r.group.isHub() {
		record.requestTime = r.getTime()
		if record.Snapshot, err = r.target.TakeSnapshot(ctx); err != nil {
			record.Error = cmp.Or(context.Cause(ctx), err).Error()
		}
	}
	record.Snapshot, err = broadcast(r.group, record.Snapshot)
	record.responseTime = r.getTime()
	return record, err
}

func (r *runner) readServerCPU() map[string]float64 {
	if !r.group.isHub() || r.target.ReadServerCPU == nil {
		return nil
	}
	seconds, err := r.target.ReadServerCPU(r.ctx)
	if err != nil {
		if r.ctx.Err() == nil {
			slog.Warn("server CPU time is not reported", "error", err)
		}
		return nil
	}
	return seconds
}

// subtractServerCPU returns 0 if the servers changed or restarted, since the difference is then wrong.
func subtractServerCPU(final, initial map[string]float64) (seconds float64) {
	for address, finalSeconds := range final {
		initialSeconds, isKnown := initial[address]
		if !isKnown || finalSeconds < initialSeconds || len(final) != len(initial) {
			return 0
		}
		seconds += finalSeconds - initialSeconds
	}
	return seconds
}

// getTime returns the monotonic time since the origin of the run.
func (r *runner) getTime() time.Duration { return time.Since(r.group.start) }

func (r *runner) sleepUntil(instant time.Duration, phase string) {
	for r.ctx.Err() == nil && r.getTime() < instant {
		r.reportProgress("%s: %d operations sent", phase, r.log.Len())
		time.Sleep(min(instant-r.getTime(), 100*time.Millisecond))
	}
}

func (r *runner) recordError(message string) { r.lastError.Store(&message) }

func (r *runner) addViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkResult.Addf(format, arguments...)
}
