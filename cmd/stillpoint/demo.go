package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	demoNodeCount           = 5
	demoShardCount          = 30
	demoRestoreNodeCount    = 3
	demoRestoreShardCount   = 8
	demoSnapshotCount       = 5
	demoKillAfterSnapshot   = 3
	demoKillDelay           = 200 * time.Millisecond
	demoMaxTransferRate     = 2000
	demoMinTransferRate     = 20
	demoAccountCount        = 1000
	demoDeletedAccountCount = 100
	demoRequestTimeout      = 30 * time.Second
	demoTimeout             = 10 * time.Minute
)

func init() { registerCommand("", newDemoCommand) }

// demoResult is the output of the demo command.
type demoResult struct {
	Load               *workload.Report `json:"load"`
	KilledNode         base.NodeID      `json:"killed_node"`
	RestoredSnapshotID string           `json:"restored_snapshot_id"`
	RestoreSeconds     float64          `json:"restore_seconds"`
	RestoredKeyCount   int64            `json:"restored_key_count"`
	TransferCount      int              `json:"restored_transfer_count"`
	AuditedTotal       int64            `json:"audited_total"`
	ExpectedTotal      int64            `json:"expected_total"`
	InPlaceRestore     inPlaceRestore   `json:"in_place_restore"`
}

// inPlaceRestore describes the restore that undoes the deletion of accounts.
type inPlaceRestore struct {
	Seconds                float64 `json:"seconds"`
	CheckpointReplicaCount int64   `json:"checkpoint_replica_count"`
	RepositoryReadBytes    int64   `json:"repository_read_bytes"`
}

// demo holds the state of one run of the demo command.
type demo struct {
	display   *progress
	binary    string
	directory string
	result    demoResult
}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run payments, snapshots, a node failure, two restores and an audit on this machine",
		Long: `Start a local cluster and send payments to it. Take snapshots under that load, and kill the
coordinator between two of them. Check every snapshot, restore the last into a cluster of another
size, and audit that. Then delete accounts there, and undo that with a restore from local
checkpoints. All processes and files are removed at the end.`,
		Example: "  stillpoint demo",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			d := demo{display: newProgress(command)}
			d.binary, err = os.Executable()
			if err != nil {
				return err
			}
			d.directory, err = os.MkdirTemp("", "stillpoint-demo-")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(d.directory)) }()
			ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
			defer cancel()
			err = d.runPayments(ctx)
			if err == nil {
				err = d.restoreAndAudit(ctx)
			}
			d.display.Finish()
			if err != nil {
				return err
			}
			return printResult(command, d.result, d.result.print)
		},
	}
}

// withCluster calls run with a new cluster that uses the demo's one repository.
func (d *demo) withCluster(ctx context.Context, name string, nodeCount, shardCount int, run func(*devcluster.Cluster, devcluster.Clients) error) error {
	d.display.Printf("Starting the %s cluster: %d server processes, %d shards, 3 replicas", name, nodeCount, shardCount)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary: d.binary, Directory: filepath.Join(d.directory, name), Repository: filepath.Join(d.directory, "repository"),
		NodeCount: nodeCount, ShardCount: shardCount, MemoryBytes: 256 << 20,
	})
	if err != nil {
		return err
	}
	defer cluster.Kill()
	clients, err := cluster.Connect(ctx, clusterclient.Options{})
	if err != nil {
		return err
	}
	defer clients.Close()
	return run(cluster, clients)
}

func (d *demo) runPayments(ctx context.Context) error {
	return d.withCluster(ctx, "first", demoNodeCount, demoShardCount, func(cluster *devcluster.Cluster, clients devcluster.Clients) (err error) {
		config := workload.NewConfig()
		config.Workload, config.RecoveryPointLimit, config.AccountCount, config.ChainCount = workload.WorkloadLedger, workload.AllRecoveryPoints, demoAccountCount, 0
		config.Warmup, config.QuietDuration, config.SnapshotCount, config.Timeout = time.Second, 3*time.Second, demoSnapshotCount, demoRequestTimeout
		d.result.ExpectedTotal = demoAccountCount * config.OpeningBalance

		target := workload.NewTarget(clients.Data, clients.Admin, clients.Repository)
		target.ReadServerCPU = nil // a node is killed
		config.Rate, err = measureDemoRate(ctx, config, target)
		if err != nil {
			return err
		}
		takeSnapshot, snapshotCount := target.TakeSnapshot, 0
		target.TakeSnapshot = func(ctx context.Context) (workload.Snapshot, error) {
			snapshot, err := takeSnapshot(ctx)
			if err != nil || !snapshot.IsComplete {
				return snapshot, err
			}
			d.display.Printf("Snapshot %s is COMPLETE; writes were held for at most %.1f ms", snapshot.ID, snapshot.MaxHoldMillis)
			snapshotCount++
			if snapshotCount == demoKillAfterSnapshot {
				d.result.KilledNode = snapshot.Attempts[len(snapshot.Attempts)-1].Coordinator
				coordinator := cluster.FindNode(d.result.KilledNode)
				time.AfterFunc(demoKillDelay, func() {
					coordinator.Kill()
					d.display.Printf("Killed node %d, the coordinator, with SIGKILL", coordinator.ID())
				})
			}
			return snapshot, nil
		}
		d.display.Printf("Sending %.0f transfers/s between %d accounts that hold %d in total", config.Rate, demoAccountCount, d.result.ExpectedTotal)
		d.result.Load, err = workload.Run(ctx, config, workload.Instance{}, target, d.display.Update)
		if err != nil {
			return err
		}
		return d.result.Load.Err()
	})
}

// measureDemoRate returns a third of the rate that this machine sustains now, within the demo's limits.
func measureDemoRate(ctx context.Context, config workload.Config, target workload.Target) (float64, error) {
	config.Rate, config.Concurrency, config.AccountCount = 0, 32, 100
	config.Warmup, config.QuietDuration, config.SnapshotCount, config.RecoveryPointLimit = 0, time.Second, 0, 0
	report, err := workload.Run(ctx, config, workload.Instance{}, target, func(string, ...any) {})
	if err != nil {
		return 0, err
	}
	if report.ViolationCount > 0 {
		return 0, report.Err()
	}
	return min(max(report.WritesPerSecond/3, demoMinTransferRate), demoMaxTransferRate), nil
}

func (d *demo) restoreAndAudit(ctx context.Context) error {
	result := &d.result
	result.RestoredSnapshotID = result.Load.Snapshots[demoSnapshotCount-1].ID
	return d.withCluster(ctx, "second", demoRestoreNodeCount, demoRestoreShardCount, func(cluster *devcluster.Cluster, clients devcluster.Clients) error {
		if _, err := cluster.RunAdmin(ctx, "snapshot", "settings", "--checkpoint-window", "0"); err != nil { // See startCheckpoints.
			return err
		}
		d.display.Printf("Restoring %s, with the first cluster gone", result.RestoredSnapshotID)
		start := time.Now()
		if _, err := cluster.RunAdmin(ctx, "restore", result.RestoredSnapshotID, "--repository", cluster.Repository); err != nil {
			return err
		}
		result.RestoreSeconds = time.Since(start).Seconds()
		scan, err := workload.OpenSnapshot(ctx, clients.Repository, result.RestoredSnapshotID)
		if err != nil {
			return err
		}
		var accountKeys []string
		result.RestoredKeyCount, err = workload.CompareWithCluster(ctx, clients.Data, scan, func(key, value []byte) {
			if !strings.Contains(string(key), result.Load.RunID) {
				return
			}
			if strings.HasPrefix(string(key), workload.DefaultKeyPrefix+workload.JournalPrefix) {
				result.TransferCount++
			} else if balance, isInteger := base.ParseInteger(value); isInteger {
				result.AuditedTotal += balance
				accountKeys = append(accountKeys, string(key))
			}
		})
		if err != nil {
			return err
		}
		if result.AuditedTotal != result.ExpectedTotal {
			return fmt.Errorf("the restored accounts hold %d in total, expected %d", result.AuditedTotal, result.ExpectedTotal)
		}
		return d.undoDeletion(ctx, cluster, clients, accountKeys[:demoDeletedAccountCount])
	})
}

// undoDeletion takes a snapshot, deletes keys, restores the snapshot in place, and compares the cluster with it.
func (d *demo) undoDeletion(ctx context.Context, cluster *devcluster.Cluster, clients devcluster.Clients, keys []string) error {
	if err := startCheckpoints(ctx, cluster); err != nil {
		return err
	}
	snapshot, err := cluster.CreateSnapshot(ctx)
	if err != nil {
		return err
	}
	d.display.Printf("Deleting %d accounts, and going back to %s in place", len(keys), snapshot.ID)
	for _, key := range keys {
		if err := deleteKey(clients.Data, []byte(key)); err != nil {
			return err
		}
	}
	start := time.Now()
	output, err := cluster.RunAdmin(ctx, "restore", snapshot.ID, "--replace", "--json")
	if err != nil {
		return err
	}
	result := &d.result.InPlaceRestore
	result.Seconds = time.Since(start).Seconds()
	if err := json.Unmarshal(output, result); err != nil {
		return err
	}
	// The comparison counts the keys of each leader, which is exact only while no leadership moves.
	if err := cluster.WaitForStatus(ctx, func(status devcluster.Status) bool { return status.MisplacedLeaderCount == 0 }); err != nil {
		return err
	}
	scan, err := workload.OpenSnapshot(ctx, clients.Repository, snapshot.ID)
	if err != nil {
		return err
	}
	_, err = workload.CompareWithCluster(ctx, clients.Data, scan, func(_, _ []byte) {})
	return err
}

// startCheckpoints enables checkpoints after the first cut, and waits for them. An earlier checkpoint would not be used, because
// shards as small as the demo's are cheaper to read from the repository.
func startCheckpoints(ctx context.Context, cluster *devcluster.Cluster) error {
	if _, err := cluster.CreateSnapshot(ctx); err != nil {
		return err
	}
	if _, err := cluster.RunAdmin(ctx, "snapshot", "settings", "--checkpoint-window", "2h"); err != nil {
		return err
	}
	return cluster.WaitForStatus(ctx, devcluster.Status.HasCheckpoints)
}

func deleteKey(client *clusterclient.Client, key []byte) error {
	var batch clusterclient.Batch
	result := make(chan error, 1)
	client.Send(&batch, &clusterclient.Request{
		Command: resp.AppendCommand(nil, []byte("DEL"), key), Slot: base.ComputeSlot(key), Deadline: time.Now().Add(demoRequestTimeout),
		OnDone: func(_ *clusterclient.Batch, reply resp.Reply, err error) {
			if err == nil && reply.Kind == resp.KindError {
				err = fmt.Errorf("DEL %s: %s", key, reply.Text)
			}
			result <- err
		},
	})
	batch.Flush()
	return <-result
}

func (r demoResult) print(output io.Writer) {
	load := r.Load
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(output, format+"\n", arguments...) }
	printLine("\nTransfers\t%.0f/s; %d failed, %d refused by their balance guard", load.WritesPerSecond, load.FailedCount, load.RejectedCount)
	printLine("Transfer p99\t%v ms without snapshots, %v ms around the barriers", load.Writes.Quiet.P99, load.Writes.Barrier.P99)
	printLine("Slowest transfer\t%v ms, in a run that killed node %d", load.Writes.All.Max, r.KilledNode)
	printLine("Snapshots\t%d COMPLETE in %d attempts; longest hold %.1f ms", load.CompleteCount, load.AttemptCount, load.MaxHoldMillis)
	printLine("Checks\t%d snapshots, %d recovery points and the live cluster, %d violations", load.CheckedCount, load.CheckedPointCount, load.ViolationCount)
	printLine("Restore\t%d keys into %d nodes and %d shards in %.1f s, all equal to the snapshot", r.RestoredKeyCount, demoRestoreNodeCount, demoRestoreShardCount, r.RestoreSeconds)
	printLine("Audited total\t%d after %d transfers, expected %d", r.AuditedTotal, r.TransferCount, r.ExpectedTotal)
	printLine("Restore in place\t%.1f s, %d replicas from local checkpoints, %d bytes from the repository, all keys equal to the snapshot",
		r.InPlaceRestore.Seconds, r.InPlaceRestore.CheckpointReplicaCount, r.InPlaceRestore.RepositoryReadBytes)
}
