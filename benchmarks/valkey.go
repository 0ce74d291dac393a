package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// newValkeyPeer returns a Valkey cluster with two replicas per primary. A write counts once the
// primary and one replica have synced it, as in Stillpoint. Automatic saves and AOF rewrites are
// off and replica buffers are unlimited, which favours Valkey.
func newValkeyPeer(primaryCount int, clientOptions clusterclient.Options) peer {
	return func(t *trial, config workload.Config) (*workload.Report, error) {
		ports, err := devcluster.ReservePorts(0, 6*primaryCount)
		if err != nil {
			return nil, err
		}
		defer ports.Release()
		var servers processSet
		defer servers.killAll()
		options := clientOptions
		options.Addresses, err = startValkey(t, &servers, ports.FirstPort, 3*primaryCount)
		if err != nil {
			return nil, err
		}
		options.ConfirmCommand = resp.AppendCommand(nil, "WAITAOF", "1", "1", "0")
		client, err := clusterclient.Connect(t.ctx, options)
		if err != nil {
			return nil, err
		}
		defer client.Close()
		var primaries []string
		for slot := range base.Slot(base.SlotCount) {
			primaries = append(primaries, client.GetLeaderAddress(slot))
		}
		primaries = slices.Compact(primaries)
		for _, address := range options.Addresses {
			expected := "master_link_status:up"
			if slices.Contains(primaries, address) {
				expected = "connected_slaves:2"
			}
			if err := waitForValkeyInfo(t.ctx, client, address, expected, "aof_rewrite_in_progress:0", "aof_rewrite_scheduled:0"); err != nil {
				return nil, err
			}
		}
		takeSnapshot := func(ctx context.Context) (workload.Snapshot, error) {
			return timeSnapshot(func() error { return saveValkey(ctx, client, primaries) })
		}
		return t.runLoad(config, workload.Target{Send: client.Send, ReadServerCPU: servers.readCPU, TakeSnapshot: takeSnapshot})
	}
}

func startValkey(t *trial, servers *processSet, firstPort, serverCount int) (addresses []string, err error) {
	for index := range serverCount {
		port := firstPort + 2*index
		err := servers.start(filepath.Join(t.directory, fmt.Sprintf("valkey-%d", port)), "valkey-server",
			"--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--cluster-port", strconv.Itoa(port+1), "--cluster-enabled", "yes",
			"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--auto-aof-rewrite-percentage", "0",
			"--client-output-buffer-limit", "replica 0 0 0", "--repl-diskless-sync-delay", "0", "--tcp-backlog", "4096")
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", port))
	}
	ctx, cancel := context.WithTimeout(t.ctx, time.Minute)
	defer cancel()
	return addresses, devcluster.WaitUntil(ctx, func() error {
		arguments := slices.Concat([]string{"--cluster", "create"}, addresses, []string{"--cluster-replicas", "2", "--cluster-yes"})
		if output, err := exec.CommandContext(ctx, "valkey-cli", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("valkey-cli --cluster create: %w: %s", err, output)
		}
		return nil
	})
}

func saveValkey(ctx context.Context, client *clusterclient.Client, primaries []string) error {
	errs := make(chan error, len(primaries))
	for _, address := range primaries {
		go func() {
			_, err := client.Call(ctx, address, "BGSAVE")
			if err == nil {
				err = waitForValkeyInfo(ctx, client, address, "rdb_bgsave_in_progress:0", "rdb_last_bgsave_status:ok")
			}
			errs <- err
		}()
	}
	for range primaries {
		if err := <-errs; err != nil {
			return err
		}
	}
	return nil
}

func waitForValkeyInfo(ctx context.Context, client *clusterclient.Client, address string, expectedLines ...string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return devcluster.WaitUntil(ctx, func() error {
		reply, err := client.Call(ctx, address, "INFO", "replication", "persistence")
		for _, line := range expectedLines {
			if err == nil && !strings.Contains(string(reply.Text), line) {
				err = fmt.Errorf("INFO of %s lacks %s", address, line)
			}
		}
		return err
	})
}
