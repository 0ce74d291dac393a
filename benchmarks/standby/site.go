package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/fault"
	roles "github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

// maxLag is the lag below which a standby has caught up.
const maxLag = 3 * time.Second

type site struct {
	*devcluster.Cluster
	admin *admin.Client
	cores string
}

func startSite(ctx context.Context, parentDirectory string, nodeCount, shardCount int, cores string) (*site, error) {
	directory, err := os.MkdirTemp(parentDirectory, "site")
	if err != nil {
		return nil, err
	}
	// Both the sender and the receiver of an exchange pass its fault point.
	plan, err := json.Marshal(fault.Plan{Points: []fault.Point{
		{Name: "repository.access", Action: fault.ActionSleep, Duration: max(*linkDelay, 2)},
		{Name: "standby.exchange", Action: fault.ActionSleep, Duration: max(*linkDelay/2, 1)},
	}})
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary: *binaryPath, Directory: directory, NodeCount: nodeCount, ShardCount: shardCount, MemoryBytes: 2 << 30,
		Environment:     []string{fault.PlanVariable + "=" + string(plan), "GOMAXPROCS=4"},
		ServerArguments: func(int) []string { return []string{"--log-level", *logLevel} },
	})
	if err != nil {
		return nil, err
	}
	s := &site{Cluster: cluster, cores: cores}
	if s.admin, err = cluster.NewAdminClient(); err == nil {
		err = s.pinServers(ctx)
	}
	if err == nil {
		_, err = s.RunAdmin(ctx, "snapshot", "schedule", "--recovery-interval", "1s")
	}
	if err != nil {
		s.stop()
	}
	return s, err
}

func (s *site) stop() {
	if s.Kill(); !*keepsFiles {
		_ = os.RemoveAll(s.Directory)
	}
}

func (s *site) pinServers(ctx context.Context) error {
	if s.cores == "" {
		return nil
	}
	for _, node := range s.Nodes() {
		if output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", s.cores, strconv.Itoa(node.ProcessID())).CombinedOutput(); err != nil {
			return fmt.Errorf("pin %s to cores %s: %w: %s", node.AdminAddress, s.cores, err, output)
		}
	}
	return nil
}

func (s *site) visitNodes(visit func(*devcluster.Node)) {
	for _, node := range s.Nodes() {
		visit(node)
	}
}

// sumMetric counts a missing series as 0.
func (s *site) sumMetric(ctx context.Context, series string) (sum float64) {
	s.visitNodes(func(node *devcluster.Node) {
		value, _ := node.ReadMetric(ctx, series)
		sum += value
	})
	return sum
}

func (s *site) runPayments(ctx context.Context, duration time.Duration) (report workload.Report, err error) {
	output, err := s.RunAdmin(ctx, "bench", "--workload", "payment", "--rate", strconv.Itoa(*transferRate), "--accounts", "50000",
		"--chains", "0", "--no-check", "--json", "--duration", duration.String())
	if err != nil {
		return report, err
	}
	return report, json.Unmarshal(output, &report)
}

// startPayments returns once the accounts exist and the load runs.
func (s *site) startPayments(ctx context.Context) (stop func(), err error) {
	const committedSeries = `stillpoint_transactions_total{outcome="committed"}`
	firstCount := s.sumMetric(ctx, committedSeries)
	ctx, cancel := context.WithCancelCause(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_, err := s.runPayments(ctx, time.Hour)
		cancel(err)
	}()
	err = devcluster.WaitUntil(ctx, func() error {
		// Creating the accounts takes at most one transaction for each.
		if count := s.sumMetric(ctx, committedSeries) - firstCount; count < float64(16384+2**transferRate) {
			return fmt.Errorf("the load has committed only %.0f transactions", count)
		}
		return nil
	})
	return func() { cancel(nil); <-stopped }, err
}

func (s *site) startFollowing(ctx context.Context, primary *site) error {
	if _, err := s.RunAdmin(ctx, "standby", "start", "--replace", "--yes", "--source-admin", strings.Join(primary.ListAdminAddresses(), ",")); err != nil {
		return err
	}
	return s.waitForCatchUp(ctx)
}

func (s *site) waitForCatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	return devcluster.WaitUntil(ctx, func() error {
		status, err := standby.StatusRoute.Call(ctx, s.admin, admin.Empty{})
		if err == nil && (status.State != follow.StateFollowing || status.LagSeconds > maxLag.Seconds()) {
			return fmt.Errorf("status = %+v, expected a lag of at most %v", status, maxLag)
		}
		return err
	})
}

// runPromotion runs `standby promote` or `standby switchover`.
func (s *site) runPromotion(ctx context.Context, command string) (cut roles.Cut, err error) {
	output, err := s.RunAdmin(ctx, "standby", command, "--yes", "--json")
	if err != nil {
		return cut, err
	}
	return cut, json.Unmarshal(output, &cut)
}
