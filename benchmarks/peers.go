package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// peerConcurrency is the number of outstanding writes in the pipelined comparison.
const peerConcurrency = 65536

// peer runs a load on a new three-replica cluster of one system.
type peer func(t *trial, config workload.Config) (*workload.Report, error)

// snapshotPeers holds the settings of each system for the open loop at 10,000 writes/s.
var snapshotPeers = []struct {
	name string
	run  peer
}{
	{"stillpoint", newStillpointPeer(smallCluster, clusterclient.Options{})},
	{"valkey", newValkeyPeer(3, clusterclient.Options{ConnectionsPerNode: 64})},
	{"etcd", runEtcd},
}

// listPeerScenarios uses, for each system, the best of the settings in the tuning/ scenarios.
func listPeerScenarios() []scenario {
	pipelined, unpipelined := clusterclient.Options{ConnectionsPerNode: 16}, clusterclient.Options{IsUnpipelined: true}
	scenarios := []scenario{
		{"peers/pipelined/stillpoint", measurePeerPeak(newStillpointPeer(smallCluster, pipelined), peerConcurrency)},
		{"peers/pipelined/valkey", measurePeerPeak(newValkeyPeer(10, pipelined), peerConcurrency)},
		{"peers/pipelined/etcd", measurePeerPeak(runEtcd, 2048)},
		{"peers/unpipelined/stillpoint", measurePeerPeak(newStillpointPeer(smallCluster, unpipelined), 768)},
		{"peers/unpipelined/valkey", measurePeerPeak(newValkeyPeer(6, unpipelined), 768)},
		{"peers/unpipelined-3072/stillpoint", measurePeerPeak(newStillpointPeer(smallCluster, unpipelined), 3072)},
		{"peers/unpipelined-3072/valkey", measurePeerPeak(newValkeyPeer(6, unpipelined), 3072)},
	}
	for _, listed := range snapshotPeers {
		scenarios = append(scenarios, scenario{"peers/snapshot/" + listed.name, measurePeerSnapshot(listed.run)})
	}
	for _, count := range []int{3, 6, 10} {
		options := devcluster.Options{NodeCount: count, ShardCount: 30 * count}
		for _, concurrency := range []int{16384, 65536, 262144} {
			suffix := fmt.Sprintf("/%d-nodes/%d", count, concurrency)
			scenarios = append(scenarios,
				scenario{"tuning/pipelined/valkey" + suffix, measurePeerPeak(newValkeyPeer(count, pipelined), concurrency)},
				scenario{"tuning/pipelined/stillpoint" + suffix, measurePeerPeak(newStillpointPeer(options, pipelined), concurrency)})
		}
		for _, concurrency := range []int{768, 3072} {
			suffix := fmt.Sprintf("/%d-nodes/%d", count, concurrency)
			scenarios = append(scenarios,
				scenario{"tuning/unpipelined/valkey" + suffix, measurePeerPeak(newValkeyPeer(count, unpipelined), concurrency)},
				scenario{"tuning/unpipelined/stillpoint" + suffix, measurePeerPeak(newStillpointPeer(options, unpipelined), concurrency)})
		}
	}
	return scenarios
}

func newStillpointPeer(options devcluster.Options, clientOptions clusterclient.Options) peer {
	return func(t *trial, config workload.Config) (report *workload.Report, err error) {
		err = t.withStillpoint(options, clientOptions, func(s system) error {
			report, err = t.runLoad(config, s.target)
			return err
		})
		return report, err
	}
}

func measurePeerPeak(run peer, concurrency int) func(*trial) error {
	return func(t *trial) error {
		config := newClosedLoop(concurrency)
		// Preloading through unpipelined connections would take longer than the measurement.
		config.ShouldPreload = concurrency >= peakConcurrency
		report, err := run(t, config)
		if err == nil {
			t.recordThroughput(report)
		}
		return err
	}
}

// newPeerSnapshotLoad returns 10,000 writes/s on 1 GB, with one full snapshot.
func newPeerSnapshotLoad() workload.Config {
	config := newOpenLoop(10_000)
	config.KeyCount, config.Warmup, config.QuietDuration, config.SnapshotCount = gigabyteKeyCount, 5*time.Second, 8*time.Second, 1
	return config
}

func measurePeerSnapshot(run peer) func(*trial) error {
	return func(t *trial) error {
		report, err := run(t, newPeerSnapshotLoad())
		if err != nil {
			return err
		}
		t.record("quiet_p99_ms", float64(report.Writes.Quiet.P99))
		t.record("export_p50_ms", float64(report.Writes.Export.P50))
		t.record("export_p99_ms", float64(report.Writes.Export.P99))
		t.record("export_max_ms", float64(report.Writes.Export.Max))
		t.record("export_s", report.Snapshots[0].CompletionSeconds-report.Snapshots[0].CutSeconds)
		return nil
	}
}

// timeSnapshot describes a peer's snapshot, which lasts as long as take.
func timeSnapshot(take func() error) (workload.Snapshot, error) {
	start := time.Now()
	err := take()
	return workload.Snapshot{IsComplete: true, Attempts: []workload.Attempt{{StartTime: start, CutTime: start, CompletionTime: time.Now()}}}, err
}

// processSet holds the servers of a peer.
type processSet struct {
	commands   []*exec.Cmd
	user       *syscall.Credential // nil for the current user
	stopSignal syscall.Signal      // 0 for SIGKILL
}

// start runs a program from PATH in a new directory, which also receives its log.
func (s *processSet) start(directory, program string, arguments ...string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(directory, "output.log"))
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.Command(program, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.user}
	if err := devcluster.StartProcess(command); err != nil {
		return err
	}
	s.commands = append(s.commands, command)
	return nil
}

func (s *processSet) killAll() {
	for _, command := range s.commands {
		_ = command.Process.Signal(cmp.Or(s.stopSignal, syscall.SIGKILL))
		_ = command.Wait() // it reports the signal
	}
}

// readCPU includes the children of each server, because PostgreSQL has one for each connection.
func (s *processSet) readCPU(context.Context) (map[string]float64, error) {
	processes, err := procfs.AllProcs()
	seconds := make(map[string]float64)
	for _, process := range processes {
		usage, _ := process.Stat() // zero for a process that has exited
		for _, command := range s.commands {
			if usage.PID == command.Process.Pid || usage.PPID == command.Process.Pid {
				seconds[command.Dir] += usage.CPUTime()
			}
		}
	}
	return seconds, err
}
