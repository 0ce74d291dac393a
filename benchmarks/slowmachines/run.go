//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

const (
	// The limits begin onsetDelay after warmup, so that the measured period has their onset, and end with it.
	warmup, onsetDelay = 5 * time.Second, 2 * time.Second
	// checkTimeout bounds the start of the cluster and the checks of bench.
	checkTimeout = 3 * time.Minute
)

// run is one case on a cluster of its own.
type run struct {
	benchmarkCase
	*devcluster.Cluster
	resultDirectory string
}

// runCase returns the row of the case. It keeps the report and the logs, and deletes the data.
func runCase(ctx context.Context, name string) (row string, err error) {
	ctx, cancel := context.WithTimeout(ctx, *duration+checkTimeout)
	defer cancel()
	r := &run{benchmarkCase: cases[name], resultDirectory: filepath.Join(*outputDirectory, name)}
	if err := errors.Join(os.RemoveAll(r.getReportPath()), os.MkdirAll(r.resultDirectory, 0o750)); err != nil {
		return "", err
	}
	dataDirectory, err := os.MkdirTemp(r.resultDirectory, "cluster")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, r.saveLogs(dataDirectory), os.RemoveAll(dataDirectory)) }()
	r.Cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: *binary, Directory: dataDirectory, NodeCount: *nodeCount, ShardCount: 30 * *nodeCount, ZoneCount: 3,
		BasePort: *basePort, MemoryBytes: 512 << 20, Environment: []string{"GOMAXPROCS=2"},
	})
	if err != nil {
		return "", err
	}
	defer r.Kill()
	if err := r.WriteDescription(); err != nil {
		return "", err
	}
	type limitResult struct {
		totals
		err error
	}
	limited := make(chan limitResult, 1)
	go func() {
		measured, err := r.slowDown(ctx)
		limited <- limitResult{measured, err}
	}()
	benchErr := r.runBench(ctx)
	cancel()
	result := <-limited
	row, err = formatRow(name, r.getReportPath(), result.totals)
	if err != nil || result.err != nil {
		return "", errors.Join(benchErr, result.err, err)
	}
	return row, nil // bench also fails if requests do, which the row shows.
}

func (r *run) getReportPath() string { return filepath.Join(r.resultDirectory, "report.json") }

func (r *run) saveLogs(dataDirectory string) error {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "*.log"))
	for _, path := range paths {
		err = errors.Join(err, os.Rename(path, filepath.Join(r.resultDirectory, filepath.Base(path))))
	}
	return err
}

func (r *run) runBench(ctx context.Context) error {
	// On 400 servers, a connection carries 10 to 20 transfers a second. --connections reproduces that.
	command := exec.CommandContext(ctx, *binary, "bench", "--dir", r.Directory, "--workload", "payment", "--rate", fmt.Sprint(*rate),
		"--accounts", "20000", "--connections", "16", "--warmup", warmup.String(), "--duration", duration.String(),
		"--check-points", "1", "--series-interval", "1s", "--report-file", r.getReportPath())
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	output, err := command.CombinedOutput()
	return errors.Join(err, os.WriteFile(filepath.Join(r.resultDirectory, "bench.log"), output, 0o600))
}

// slowDown applies the case for the measured period.
func (r *run) slowDown(ctx context.Context) (measured totals, err error) {
	startTime := time.Now().Add(warmup + onsetDelay)
	if err := syncutil.Sleep(ctx, warmup); err != nil {
		return measured, err
	}
	var worstIndexes []int
	if r.selectWorst != nil {
		if worstIndexes, err = r.selectWorst(ctx, r); err != nil {
			return measured, err
		}
	}
	before, err := readCounters(ctx, r.Nodes())
	if err = errors.Join(err, syncutil.Sleep(ctx, time.Until(startTime))); err != nil {
		return measured, err
	}
	if r.syncDelay > 0 {
		if err := r.delaySyncs(ctx, r.Nodes()[3]); err != nil {
			return measured, err
		}
	}
	scheduleLog, err := os.Create(filepath.Join(r.resultDirectory, "shares.log"))
	if err != nil {
		return measured, err
	}
	measured.idleShare = limitMachines(ctx, r.Nodes(), newSchedule(r.benchmarkCase, worstIndexes), scheduleLog)
	// bench may have ended by now.
	readContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	measured.counters, err = readCounters(readContext, r.Nodes())
	for series, value := range before {
		measured.counters[series] -= value
	}
	return measured, errors.Join(err, scheduleLog.Close())
}

func (r *run) delaySyncs(ctx context.Context, node *devcluster.Node) error {
	client, err := r.NewAdminClient(node)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = admin.SetFaults.Call(ctx, client, fault.Plan{Points: []fault.Point{{Name: "multiraft.log.append", Action: fault.ActionSleep, Duration: r.syncDelay}}})
	return err
}

func (r *run) listIndexes(ids ...base.NodeID) (indexes []int) {
	for _, id := range ids {
		indexes = append(indexes, r.FindNode(id).Index)
	}
	return indexes
}

// selectUnrelatedNodes returns the leaders of three shards that are far apart.
func selectUnrelatedNodes(ctx context.Context, r *run) ([]int, error) {
	shards, err := r.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	return r.listIndexes(shards[0].Leader, shards[len(shards)/2].Leader, shards[len(shards)-1].Leader), nil
}

func selectTwoReplicas(ctx context.Context, r *run) ([]int, error) {
	shards, err := r.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	return r.listIndexes(shards[len(shards)-1].Replicas[:2]...), nil
}

// selectHotLeader returns the leader of the shard with the most writes.
func selectHotLeader(ctx context.Context, r *run) ([]int, error) {
	output, err := r.RunAdmin(ctx, "shard", "list", "--json")
	if err != nil {
		return nil, err
	}
	var shards []health.ShardStatus
	if err := json.Unmarshal(output, &shards); err != nil {
		return nil, err
	}
	return r.listIndexes(slices.MaxFunc(shards, func(left, right health.ShardStatus) int { return int(left.WritesPerSecond - right.WritesPerSecond) }).Leader), nil
}
