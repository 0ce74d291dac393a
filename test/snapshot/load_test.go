package snapshot_test

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// load is a recorded workload whose snapshots the test starts one at a time. When it finishes,
// each snapshot is checked against the record of the writes (P2, P5, P6).
type load struct {
	cluster testCluster
	// run starts the workload, which requests its first snapshot at once. It is nil after that.
	run func()
	// Each outcome is handed to the test, and the workload continues at the next signal.
	outcomes chan workload.Snapshot
	signals  chan struct{}
	done     chan struct{}
	// remainingCount is the number of snapshots that have not been started.
	remainingCount int
	report         *workload.Report
	err            error
}

func (c testCluster) newLoad(snapshotCount int) *load {
	clients, err := c.Connect(c.t.Context(), clusterclient.Options{})
	c.Must(err)
	c.t.Cleanup(clients.Close)
	l := &load{cluster: c, remainingCount: snapshotCount, outcomes: make(chan workload.Snapshot, 1), signals: make(chan struct{}), done: make(chan struct{})}
	target := workload.NewTarget(clients.Data, clients.Admin, clients.Repository)
	takeSnapshot := target.TakeSnapshot
	target.TakeSnapshot = func(ctx context.Context) (workload.Snapshot, error) {
		outcome, err := takeSnapshot(ctx)
		if err == nil {
			l.outcomes <- outcome
			select {
			case <-l.signals:
			case <-ctx.Done():
			}
		}
		return outcome, err
	}
	config := workload.NewConfig()
	config.Rate, config.KeyCount, config.Timeout = 400, 2000, 30*time.Second
	config.Warmup, config.QuietDuration, config.SnapshotCount, config.SnapshotInterval = 0, 200*time.Millisecond, snapshotCount, 0
	l.run = func() {
		defer close(l.done)
		l.report, l.err = workload.Run(c.t.Context(), config, workload.Instance{}, target, func(string, ...any) {})
	}
	return l
}

func (l *load) startSnapshot() {
	l.remainingCount--
	if l.remainingCount < 0 {
		l.cluster.t.Fatal("the test needs more snapshots than its workload takes")
	}
	if l.run != nil {
		go l.run()
		l.run = nil
	} else {
		l.signals <- struct{}{}
	}
}

// waitForSnapshot returns the outcome of the last startSnapshot, which must be COMPLETE (P8).
func (l *load) waitForSnapshot() workload.Snapshot {
	t := l.cluster.t
	t.Helper()
	select {
	case <-l.done:
		t.Fatalf("the workload ended early: %v", l.err)
		return workload.Snapshot{}
	case outcome := <-l.outcomes:
		if !outcome.IsComplete {
			t.Fatalf("the request failed: %q", listFailures(outcome))
		}
		return outcome
	}
}

func (l *load) takeSnapshot() workload.Snapshot {
	l.cluster.t.Helper()
	l.startSnapshot()
	return l.waitForSnapshot()
}

func (l *load) finish() {
	l.cluster.t.Helper()
	for l.remainingCount > 0 {
		l.takeSnapshot()
	}
	close(l.signals)
	<-l.done
	l.cluster.Must(l.err)
	l.cluster.Must(l.report.Err())
	if l.report.CheckedCount != l.report.Config.SnapshotCount {
		l.cluster.t.Fatalf("checked snapshot count = %d, expected %d", l.report.CheckedCount, l.report.Config.SnapshotCount)
	}
	l.cluster.expectAllOrNothing()
}

// findSlowestWrite returns the longest latency of the writes that were due between start and end
// and whose slot isSelected accepts.
func (l *load) findSlowestWrite(start, end time.Time, isSelected func(base.Slot) bool) (slowest time.Duration) {
	record := l.report.GetLocalRecord()
	for _, operation := range record.Log.All() {
		dueTime := record.Origin.Add(operation.IntendedTime)
		if operation.Class == workload.ClassSet && dueTime.After(start) && dueTime.Before(end) && isSelected(base.ComputeSlot(record.Keyspace.AppendName(nil, operation.Key))) {
			slowest = max(slowest, operation.EndTime-operation.IntendedTime)
		}
	}
	return slowest
}

func listFailures(outcome workload.Snapshot) (reasons []string) {
	for _, attempt := range outcome.Attempts {
		if attempt.FailureReason != "" {
			reasons = append(reasons, attempt.FailureReason)
		}
	}
	return reasons
}
