package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// The cluster sizes. The main one has the customer's 30 shards per server.
var (
	mainCluster   = devcluster.Options{NodeCount: 12, ShardCount: 360}
	mediumCluster = devcluster.Options{NodeCount: 6, ShardCount: 180}
	smallCluster  = devcluster.Options{NodeCount: 3, ShardCount: 90}
)

// system is a running Stillpoint cluster.
type system struct {
	*devcluster.Cluster
	clients devcluster.Clients
	target  workload.Target
}

// withStillpoint calls run with a new cluster. All clusters of a trial share one repository.
func (t *trial) withStillpoint(options devcluster.Options, clientOptions clusterclient.Options, run func(system) error) (err error) {
	options.Directory, err = os.MkdirTemp(t.directory, "cluster-")
	if err != nil {
		return err
	}
	options.Binary, options.Repository = t.binary, cmp.Or(options.Repository, filepath.Join(t.directory, "repository"))
	cluster, err := devcluster.Start(t.ctx, options)
	if err != nil {
		return err
	}
	defer func() {
		cluster.Kill()
		for _, node := range cluster.Nodes() {
			if node.HasCrashed() {
				err = fmt.Errorf("node %d crashed: %s", node.ID(), node.ReadLogTail(30))
			}
		}
		_ = os.RemoveAll(options.Directory) // it is removed again with the trial's directory
	}()
	clients, err := cluster.Connect(t.ctx, clientOptions)
	if err != nil {
		return err
	}
	defer clients.Close()
	return run(system{cluster, clients, workload.NewTarget(clients.Data, clients.Admin, clients.Repository)})
}

// runLoad returns an error if a check fails or a snapshot is FAILED.
func (t *trial) runLoad(config workload.Config, target workload.Target) (*workload.Report, error) {
	report, err := workload.Run(t.ctx, config, workload.Instance{}, target, func(string, ...any) {})
	if err != nil {
		return nil, err
	}
	if report.FailedCount > 0 {
		t.record("failed_operations", float64(report.FailedCount))
		fmt.Fprintln(os.Stderr, "  last error:", report.LastError)
	}
	return report, report.Err()
}

// newOpenLoop returns zipfian writes of 200 bytes to 1,000,000 preloaded keys.
func newOpenLoop(rate float64) workload.Config {
	config := workload.NewConfig()
	config.Rate, config.ShouldPreload, config.ChainCount, config.Timeout = rate, true, 0, 30*time.Second
	return config
}

func newClosedLoop(concurrency int) workload.Config {
	config := newOpenLoop(0)
	config.Concurrency, config.QuietDuration = concurrency, 8*time.Second
	return config
}

func (t *trial) recordThroughput(report *workload.Report) {
	if report.WritesPerSecond > 0 {
		t.record("writes/s", report.WritesPerSecond)
		t.record("writes/cpu_s", report.WritesPerServerCPUSecond)
		t.record("p99_ms", float64(report.Writes.All.P99))
	}
	if report.ReadsPerSecond > 0 {
		t.record("reads/s", report.ReadsPerSecond)
		t.record("keys/s", report.ReadKeysPerSecond)
		t.record("read_p99_ms", float64(report.Reads.All.P99))
	}
}
