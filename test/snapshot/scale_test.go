package snapshot_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

var (
	scaleSnapshotCount = flag.Int("snapshots", 100, "number of snapshots in BenchmarkScale")
	scaleRate          = flag.Float64("rate", 2000, "writes per second in BenchmarkScale; 0 selects a closed loop")
	scaleThreadCount   = flag.Int("threads", 0, "GOMAXPROCS of each server in BenchmarkScale; 0 keeps the choice of dev")
	scaleFanOut        = flag.Int("max-flat-fan-out", barrier.DefaultMaxFlatFanOut, "setting of the cluster in BenchmarkScale")
)

// BenchmarkScale takes checked snapshots under load, with one process per node:
//
//	go test ./test/snapshot -run '^$' -bench Scale/nodes=400 -benchtime 1x -timeout 0
func BenchmarkScale(b *testing.B) {
	for _, size := range []struct{ nodeCount, shardCount int }{{12, 360}, {24, 12000}, {100, 3000}, {250, 4096}, {400, 12000}, {1000, 16384}} {
		b.Run(fmt.Sprintf("nodes=%d,shards=%d", size.nodeCount, size.shardCount), func(b *testing.B) {
			report := runScale(b, size.nodeCount, size.shardCount)
			b.Logf("%d snapshots: %d COMPLETE, %d at the first attempt, %d checked, %d violations; %.0f writes/s on %.1f server cores",
				*scaleSnapshotCount, report.CompleteCount, report.FirstAttemptCount, report.CheckedCount, report.ViolationCount, report.WritesPerSecond, report.ServerCPUSeconds/report.Seconds)
			b.Logf("write p99 (slowest) in ms: quiet %v (%v), barrier %v (%v), export %v (%v)", report.Writes.Quiet.P99, report.Writes.Quiet.Max,
				report.Writes.Barrier.P99, report.Writes.Barrier.Max, report.Writes.Export.P99, report.Writes.Export.Max)
			b.ReportMetric(100*float64(report.CompleteCount)/float64(report.AttemptCount), "complete-attempts-%")
			b.ReportMetric(report.MedianHoldMillis, "median-hold-ms")
			b.ReportMetric(report.MaxHoldMillis, "worst-hold-ms")
			if err := report.Err(); err != nil {
				b.Error(err)
			}
		})
	}
}

func runScale(b *testing.B, nodeCount, shardCount int) *workload.Report {
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(b.Context(), 30*time.Minute)
	defer cancel()
	options := devcluster.Options{Binary: clustertest.BuildBinary(b), Directory: b.TempDir(), NodeCount: nodeCount, ShardCount: shardCount, ZoneCount: 3}
	if *scaleThreadCount > 0 {
		options.Environment = []string{fmt.Sprint("GOMAXPROCS=", *scaleThreadCount)}
	}
	startTime := time.Now()
	cluster, err := devcluster.Start(ctx, options)
	must(err)
	b.Logf("the cluster served after %v", time.Since(startTime).Round(time.Second))
	defer cluster.Kill()
	clients, err := cluster.Connect(ctx, clusterclient.Options{})
	must(err)
	defer clients.Close()
	_, err = snapshot.UpdateSettingsRoute.Call(ctx, clients.Admin, snapshot.SettingsChange{MaxFlatFanOut: scaleFanOut})
	must(err)
	shards, err := cluster.ListShards(ctx)
	must(err)
	config := workload.NewConfig()
	config.Rate, config.SnapshotCount, config.SnapshotInterval = *scaleRate, *scaleSnapshotCount, 0
	runContext, cancel := context.WithTimeout(ctx, time.Minute+time.Duration(config.SnapshotCount)*10*time.Second)
	defer cancel()
	status, err := cluster.GetStatus(ctx)
	must(err)
	probeContext, stopProbe := context.WithCancel(ctx)
	defer stopProbe()
	probeResult := make(chan string, 1)
	go func() { probeResult <- probeLeader(probeContext, cluster.FindNode(status.Coordinator), shards) }()
	report, runErr := workload.Run(runContext, config, workload.Instance{}, workload.NewTarget(clients.Data, clients.Admin, clients.Repository), func(format string, _ ...any) {
		if strings.HasPrefix(format, "checking") { // The checker saturates the machine.
			stopProbe()
		}
	})
	stopProbe()
	b.Log("the coordinator's shards: ", <-probeResult)
	attempts, err := snapshot.GetHistory(ctx, clients.Admin)
	must(err)
	b.Log(describeAttempts(attempts))
	must(runErr)
	b.Log(describeSlowestWrites(report.GetLocalRecord(), shards, attempts))
	b.Logf("the snapshots and the quiet period took %.0f s of %v", report.Seconds, time.Since(startTime).Round(time.Second))
	return report
}

// describeSlowestWrites lists the slowest write of each of the worst seconds, with its shard's
// replicas and the phase in which it was due.
func describeSlowestWrites(record *workload.LocalRecord, shards []devcluster.Shard, attempts []catalog.Attempt) string {
	const listedCount = 5
	getLatency := func(operation history.Operation) time.Duration { return operation.EndTime - operation.IntendedTime }
	slowestBySecond := map[time.Duration]history.Operation{}
	for _, operation := range record.Log.All() {
		second := operation.IntendedTime.Truncate(time.Second)
		if operation.Class == workload.ClassSet && operation.IntendedTime >= record.MeasurementStart && getLatency(*operation) > getLatency(slowestBySecond[second]) {
			slowestBySecond[second] = *operation
		}
	}
	slowest := slices.SortedFunc(maps.Values(slowestBySecond), func(a, b history.Operation) int { return cmp.Compare(getLatency(b), getLatency(a)) })
	text := "slowest writes:"
	for _, operation := range slowest[:min(len(slowest), listedCount)] {
		shard := shards[base.FindShard(base.ComputeSlot(record.Keyspace.AppendName(nil, operation.Key)), len(shards))-1]
		text += fmt.Sprintf(" [%v, leader %d of %v, %s]", getLatency(operation).Round(time.Millisecond), shard.Leader, shard.Replicas,
			describePhaseAt(attempts, record.Origin.Add(operation.IntendedTime)))
	}
	return text
}

func describePhaseAt(attempts []catalog.Attempt, instant time.Time) string {
	for _, attempt := range attempts {
		for _, timing := range attempt.Phases {
			if offset := instant.Sub(attempt.StartTime).Seconds()*1000 - timing.StartMillis; offset >= 0 && offset < timing.DurationMillis {
				return fmt.Sprintf("%.0f ms into %s of attempt %d by node %d", offset, timing.Phase, attempt.Number, attempt.Coordinator)
			}
		}
	}
	return "outside any attempt"
}

// describeAttempts lists the median and the longest duration of each phase, and the first failures.
func describeAttempts(attempts []catalog.Attempt) string {
	var phases []barrier.Phase
	var failures []string
	var uploadedBytes []int64
	durations := map[barrier.Phase][]float64{}
	for _, attempt := range attempts {
		if attempt.State != catalog.StateComplete {
			failures = append(failures, fmt.Sprintf("%d in %s: %s", attempt.Number, attempt.Phase, attempt.Reason))
			continue
		}
		uploadedBytes = append(uploadedBytes, attempt.UploadedBytes)
		for _, timing := range attempt.Phases {
			durations[timing.Phase] = append(durations[timing.Phase], timing.DurationMillis)
			if len(durations[timing.Phase]) == 1 {
				phases = append(phases, timing.Phase)
			}
		}
	}
	text := "median (longest) in ms:"
	for _, phase := range phases {
		sorted := slices.Sorted(slices.Values(durations[phase]))
		text += fmt.Sprintf(" %s %.1f (%.1f)", phase, sorted[len(sorted)/2], sorted[len(sorted)-1])
	}
	return text + fmt.Sprintf("\nlast uploads in bytes: %v\n%d failed attempts: %q", uploadedBytes[max(len(uploadedBytes)-2, 0):], len(failures), failures[:min(len(failures), 5)])
}
