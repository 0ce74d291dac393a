package nodesim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// runRestore returns the ended operation, or an error if the request has started none.
func (r *round) runRestore(request restore.Request) (operation restore.Operation, err error) {
	request.RequestID, request.Replace = fmt.Sprint(rand.Uint64()), true
	started, startErr := callRoute(r.site, restore.StartRoute, request)
	if started.ReplicaCount < replicationFactor {
		r.hasLostDisk.Store(true) // With too few usable nodes, one disk is no longer a minority.
	}
	err = retryUntil(repairTimeout, func() error {
		if startErr != nil {
			// The request may still be in flight.
			_, _ = callRoute(r.site, restore.CancelRoute, restore.Selector{StartRequestID: request.RequestID})
		}
		operations, err := callRoute(r.site, restore.HistoryRoute, admin.Empty{})
		for _, listed := range operations {
			if listed.Request.RequestID == request.RequestID {
				if operation = listed; operation.IsRunning() {
					return fmt.Errorf("it is in the state %s", operation.State)
				}
			}
		}
		return err
	})
	if err != nil {
		r.fail(fmt.Errorf("a restore has not ended after %v: %w", repairTimeout, err))
	}
	if operation.ID == 0 {
		return operation, cmp.Or(startErr, errors.New("the history lacks the restore"))
	}
	return operation, nil
}

// restoreCut restores any listed cut during further faults and commands, and may cancel that.
func restoreCut(r *round, random *rand.Rand) error {
	listed, err := r.auditor.readNewCuts(r.ctx)
	if err != nil {
		return err
	}
	return r.restoreDuringActions(random, drawElement(random, listed...))
}

// restoreFromCheckpoints is restoreCut for one of the last cuts, after further actions during frequent checkpoints.
func restoreFromCheckpoints(r *round, random *rand.Rand) error {
	_ = tryRoute(r, snapshot.UpdateSettingsRoute, snapshot.SettingsChange{CheckpointWindow: new(catalog.Duration(12 * time.Second))}) // It only makes checkpoints likely.
	r.startActions(random, random.IntN(2), 1).Wait()
	time.Sleep(drawDuration(random, 3*time.Second, 6*time.Second))
	listed, err := r.auditor.readNewCuts(r.ctx)
	if err != nil {
		return err
	}
	slices.SortFunc(listed, func(first, second *cut) int { return second.CutTime.Compare(first.CutTime) })
	return r.restoreDuringActions(random, drawElement(random, listed[:min(len(listed), 2)]...))
}

func (r *round) restoreDuringActions(random *rand.Rand, source *cut) error {
	others := r.startActions(random, random.IntN(3), 1)
	defer others.Wait()
	time.Sleep(drawDuration(random, 50*time.Millisecond, 2*time.Second))
	if delay := drawDuration(random, time.Millisecond, 2*time.Second); random.IntN(5) == 0 {
		others.Go(func() {
			time.Sleep(delay)
			_, _ = callRoute(r.site, restore.CancelRoute, restore.Selector{RequestID: r.name})
		})
	}
	operation, _ := r.runRestore(restore.Request{SnapshotID: source.ID, SafetySnapshot: drawElement(random, restore.SafetyAuto, restore.SafetyAlways, restore.SafetyNever)})
	return r.recordRestore(source, operation)
}

// restoreOverCutOffNodes restores while the majority of some shards is cut off, and still has a client.
func restoreOverCutOffNodes(r *round, random *rand.Rand) error {
	const minNodeCount = 5 // The system group then keeps its majority.
	if err := r.site.repair(); err != nil || r.site.nodeCount < minNodeCount {
		return err
	}
	defer r.isolateHosts(append(listAddresses(r.site.shuffleMachines(random)[:2], ""), clientHosts[1])...)()
	time.Sleep(drawDuration(random, 500*time.Millisecond, 6*time.Second))
	operation, _ := r.runRestore(restore.Request{SnapshotID: r.firstCut.ID})
	err := r.recordRestore(r.firstCut, operation)
	time.Sleep(3 * time.Second)
	return err
}

func (r *round) recordRestore(source *cut, operation restore.Operation) error {
	if operation.State != restore.StateComplete {
		return nil
	}
	r.Trace.Info("restored", "checkpoint_replica_count", operation.CheckpointReplicaCount)
	restored := rewind{start: operation.SwitchTime.Sub(r.origin), source: source.state, generation: operation.Generation}
	if operation.SafetySnapshotID != "" {
		safety, _, err := r.auditor.readUnlessDeleted(r.ctx, operation.SafetySnapshotID)
		if err != nil {
			return err
		}
		if safety != nil {
			restored.safety = safety.state
		}
	}
	r.endRewind(restored)
	return nil
}
