package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// checkpointLoadDuration includes at least one checkpoint of each node.
const checkpointLoadDuration = 30 * time.Second

func newCheckpointLoad(options devcluster.Options, duration time.Duration) workload.Config {
	config := workload.NewPaymentConfig(float64(transfersPerServer * options.NodeCount))
	config.QuietDuration, config.KeyPrefix = duration, "payments:"
	return config
}

// measureRestoreInPlace restores a cut of a seed under payments, and then undoes that. With -seed-location, the
// cluster's own repository is there too.
func measureRestoreInPlace(options devcluster.Options) func(*trial) error {
	options.MemoryBytes = 1 << 30
	return func(t *trial) error {
		if *seedLocation != "" {
			options.Repository = repository.JoinLocation(*seedLocation, rand.Text())
		}
		return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
			if _, err := t.restoreSeed(s); err != nil {
				return err
			}
			var load sync.WaitGroup
			defer load.Wait()
			ctx, stopLoad := context.WithCancel(t.ctx)
			defer stopLoad()
			load.Go(func() { // A restore fails the checks of the load.
				_, _ = workload.Run(ctx, newCheckpointLoad(options, time.Hour), workload.Instance{}, s.target, func(string, ...any) {})
			})
			time.Sleep(checkpointLoadDuration)
			safetyID, err := t.timeRestoreInPlace(s, "", "@now")
			if err == nil {
				time.Sleep(5 * time.Second)
				_, err = t.timeRestoreInPlace(s, "undo_", safetyID)
			}
			return err
		})
	}
}

// timeRestoreInPlace records figures whose names start with prefix.
func (t *trial) timeRestoreInPlace(s system, prefix, id string) (safetyID string, err error) {
	startTime := time.Now()
	output, err := s.RunAdmin(t.ctx, "restore", id, "--replace", "--json")
	var operation restore.Operation
	if err := errors.Join(err, json.Unmarshal(output, &operation)); err != nil {
		return "", err
	}
	t.record(prefix+"restore_s", time.Since(startTime).Seconds())
	t.record(prefix+"refused_s", operation.EndTime.Sub(operation.FenceTime).Seconds())
	t.record(prefix+"read_percent", 100*float64(operation.RepositoryReadBytes)/(*dataGigabytes*1e9))
	t.record(prefix+"checkpoint_percent", 100*float64(operation.CheckpointReplicaCount)/float64(operation.ShardCount*operation.ReplicaCount))
	return operation.SafetySnapshotID, nil
}

// measureCheckpointCost runs payments on a seed, with window as the checkpoint window.
func measureCheckpointCost(window string) func(*trial) error {
	return func(t *trial) error {
		return t.withStillpoint(smallCluster, clusterclient.Options{}, func(s system) error {
			_, settingsErr := s.RunAdmin(t.ctx, "snapshot", "settings", "--checkpoint-window", window)
			if _, err := t.restoreSeed(s); err != nil || settingsErr != nil {
				return errors.Join(settingsErr, err)
			}
			report, err := t.runLoad(newCheckpointLoad(smallCluster, checkpointLoadDuration), s.target)
			if err == nil {
				t.recordThroughput(report)
			}
			return err
		})
	}
}

// measureRestorePhases restores an idle cluster of nodeCount processes, with 30 shards each, from its checkpoints.
func measureRestorePhases(nodeCount int) func(*trial) error {
	return func(t *trial) error {
		return t.withStillpoint(devcluster.Options{NodeCount: nodeCount, ShardCount: 30 * nodeCount}, clusterclient.Options{}, func(s system) error {
			if err := t.prepareCheckpoints(s, 250*nodeCount); err != nil {
				return err
			}
			startTime := time.Now()
			output, err := s.RunAdmin(t.ctx, "restore", "latest", "--replace", "--json")
			var operation restore.Operation
			if err := errors.Join(err, json.Unmarshal(output, &operation)); err != nil {
				return err
			}
			t.record("restore_s", time.Since(startTime).Seconds())
			t.record("staging_s", operation.FenceTime.Sub(operation.StartTime).Seconds())
			t.record("fenced_s", operation.SwitchTime.Sub(operation.FenceTime).Seconds())
			t.record("starting_s", operation.EndTime.Sub(operation.SwitchTime).Seconds())
			t.record("checkpoint_percent", 100*float64(operation.CheckpointReplicaCount)/float64(operation.ShardCount*operation.ReplicaCount))
			return nil
		})
	}
}

// prepareCheckpoints imports keyCount keys, and takes a snapshot once every node has a checkpoint.
func (t *trial) prepareCheckpoints(s system, keyCount int) error {
	err := t.importKeys(s, keyCount, 0)
	runAdmin := func(arguments ...string) (output []byte) {
		if err == nil {
			output, err = s.RunAdmin(t.ctx, arguments...)
		}
		return output
	}
	runAdmin("snapshot", "settings", "--checkpoint-window", "90s") // It bounds the random delay.
	for !bytes.Contains(runAdmin("status", "--json"), []byte("earliest_checkpoint_time")) && err == nil {
		time.Sleep(time.Second)
	}
	runAdmin("snapshot", "settings", "--checkpoint-window", "2h")
	runAdmin("snapshot", "create")
	return err
}
